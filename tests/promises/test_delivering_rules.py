"""What the checker lets a destination keep. The records here are made up."""

from types import SimpleNamespace

import pytest

from tests.promises.delivering_rules import strays_in

PIECE = ".towline-delivery/owner/pieces/04ff"


@pytest.mark.parametrize(("completed_s", "strays"), [(107, [PIECE, "draft"]), (109, ["draft"])])
def test_only_its_own_folder_may_stay_and_only_if_the_end_took_longer_than_the_patience(completed_s, strays):
    output = {"state": "running", "snapshot": {"root": "ef34"}, "checkpoint": None}
    events = {
        "timing": [SimpleNamespace(patience_s=8)],
        "status": [
            SimpleNamespace(unchanged_until_s=0, at_s=1, status={"state": "running"}),
            SimpleNamespace(unchanged_until_s=100, at_s=101, status=output),
            SimpleNamespace(unchanged_until_s=106, at_s=completed_s, status=output | {"state": "completed"}),
        ],
    }
    record = SimpleNamespace(all=lambda event, job=None: events[event])
    delivered = SimpleNamespace(job="job", files=dict.fromkeys(["hist.0", PIECE, "draft"]), orders={})
    assert strays_in(record, delivered) == strays
