"""What the checker excuses at a delivering job's end. The records here are made up."""

from types import SimpleNamespace

import pytest

from tests.promises.checker import JobRules
from tests.promises.delivering_rules import repeated_in, strays_in

PIECE = ".towline-delivery/owner/pieces/04ff"
LEDGER = ".towline-delivery/owner/ledger"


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
    delivered = SimpleNamespace(job="job", files=dict.fromkeys(["hist.0", LEDGER, PIECE, "draft"]), orders={})
    assert strays_in(record, delivered) == strays


@pytest.mark.parametrize(
    ("file", "daemon", "killed_s", "is_breach"),
    [
        ("order.seen.0", "store-a-0", 10, False),
        ("order.seen.0", "store-a-0", 19, True),
        ("order.seen.0", "agent-a", 10, True),
        ("hist.0", "store-a-0", 10, True),
    ],
)
def test_only_a_taken_file_may_come_again_and_only_after_a_crash_at_its_naming(file, daemon, killed_s, is_breach):
    events = {"arrived": [SimpleNamespace(file=file, digest="same", at_s=at_s) for at_s in (10.1, 20)]}
    fault = SimpleNamespace(event="daemon exited", daemon=daemon, at_s=killed_s)
    record = SimpleNamespace(all=lambda event, job=None: events.get(event, []), lab_events=[fault])
    assert repeated_in(record, "job") == [file] * is_breach


@pytest.mark.parametrize(("root", "at_s", "is_breach"), [("cut", 19, True), ("cut", 25, False), ("output", 25, True)])
def test_a_checkpoint_needs_two_copies_until_the_output_counts_which_then_needs_them(root, at_s, is_breach):
    def seen(at_s, state, root, checkpoint):
        status = {"state": state, "snapshot": {"root": root}, "checkpoint": checkpoint, "checkpoints": [{"number": 1}]}
        return SimpleNamespace(unchanged_until_s=at_s - 1, at_s=at_s, status=status)

    audit = SimpleNamespace(what="checkpoint", root=root, began_s=at_s, at_s=at_s, sites=["a"], unseen=[], printed={})
    statuses = [seen(11, "running", "cut", {"root": "cut"}), seen(21, "running", "output", None)]
    events = {"audited": [audit], "status": [*statuses, seen(31, "completed", "output", None)]}
    notes = SimpleNamespace(processes={}, gangs=list)
    record = SimpleNamespace(all=lambda event, job=None: events.get(event, []), notes=lambda job: notes)
    assert any(JobRules(record, SimpleNamespace(job="job", at_s=0)).durable()) == is_breach
