"""What a status quotes of a job's output."""

import pytest

from towline.cli.common import harmless
from towline.pilot.node.last_lines import last_line_of, says_more
from towline.protocol.orders import Exited, LastPrinted
from towline.protocol.progress import MAX_LINE_CHARS


@pytest.mark.parametrize(
    ("data", "line"),
    [
        (b"one\n   step      12  \n\n", "step 12"),
        (b"10%\r20%\r\x1b[1m30%\x1b[0m", "30%"),
        (b"caf\xe9\r\n", "caf\ufffd"),
        (b"x" * 1000, "x" * MAX_LINE_CHARS),
        (b" \n\x1b[0m", ""),
    ],
    ids=range(5),
)
def test_the_last_line(data, line):
    assert last_line_of(data) == line


def test_a_rank_that_says_the_same_with_other_numbers_adds_nothing():
    assert not says_more("\nAbort(2) on node 0\n#1 0x7fa0", "failed:\nAbort(2) on node  10\n#1 0x55bc")
    assert says_more("no grid\nSTOP 2", "failed:\nSTOP 2")


async def test_the_reason_has_the_error_of_a_rank_that_was_not_the_first_to_exit(rig):
    script = """
        if [ $PMI_RANK = 0 ]; then echo no such grid >&2; touch said; sleep 600; fi
        until [ -e said ]; do sleep 0.1; done; echo STOP 2 >&2; exit 2
    """
    run = rig.launch(await rig.spec(2, "sh", "-c", script), await rig.add_nodes("a"))
    failure = (await run.report(Exited)).failure
    assert failure.startswith("rank 1 exited with status 2") and "STOP 2" in failure and "no such grid" in failure


async def test_the_last_line_comes_from_any_node(rig):
    run = rig.launch(await rig.spec(2, "sh", "-c", "[ $PMI_RANK = 0 ] || echo day 9"), await rig.add_nodes("a", "a"))
    assert (await run.report(LastPrinted)).line.text == "day 9"


@pytest.mark.parametrize("data", ["step \x1b]0;title\x0712", "step \x1b]8;;link\x1b\\12", "step\u202e12"])
def test_a_last_line_is_shown_without_titles_or_changes_of_direction(data):
    assert harmless(last_line_of(data.encode())) == "step 12"
