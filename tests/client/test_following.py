"""What `cat -f`, `logs -f` and `run` show is a version that the job really had, or a note says otherwise."""

import os
import sys

import pytest

from towline.cli import common
from towline.client import Line, output
from towline.client.looking import FileFollower
from towline.protocol.looking import FilePiece


class Version:
    def __init__(self, text, inode):
        self._text, self._inode = text.encode(), inode

    async def read(self, _, offset):
        return FilePiece(data=self._text[offset:], size_bytes=len(self._text), mtime_ns=0, version=(self._inode, 0))


SAME_END = "=" * 300 + "\n"


@pytest.mark.parametrize(
    ("states", "expected", "note"),
    [
        ([(1, 1, "a\nb\n"), (2, 1, "a\n"), (2, 1, "a\nb\nc\n")], "a\nb\nc\n", None),
        ([(1, 1, "a\nb 7\nc"), (2, 1, "a\n"), (2, 1, "a\nb 15\nc\n")], "a\nb 7\nb 15\nc\n", "first line that differs"),
        ([(1, 1, "day 14\n"), (2, 1, "day 14\n"), (2, 2, "day 15\n")], "day 14\nday 15\n", "written anew"),
        ([(1, 1, "14"), (2, 2, "15")], "14\n15", "first line that differs"),
        ([(1, 1, "a\nb\n"), (2, 1, "a\n"), (2, 2, "c\n")], "a\nb\nc\n", "written anew"),
        ([(1, 1, f"1\n{SAME_END}"), (1, 2, f"2\n{SAME_END}")], f"1\n{SAME_END}2\n{SAME_END}", "written anew"),
        ([(1, 1, "a\n"), (1, 2, "a\nb\n")], "a\nb\n", None),
    ],
    ids=["repeated", "timings", "rewritten after a move", "no line end", "rotated", "same end", "replaced by more"],
)
async def test_a_file_is_followed_through_restarts_and_rewrites(states, expected, note):
    """Each state is an epoch, an inode and a text."""
    notes, shown = [], b""
    follower = FileFollower(None, b"log", notes.append)
    for epoch, inode, text in states:
        shown += b"".join([data async for data in follower._news(Version(text, inode), epoch)])
    assert shown.decode() == expected
    assert [note in each for each in notes] == [True] * bool(note)


def restarted(meanwhile=lambda: None):
    yield Line("1", 0, False, b"a1\na2\n")
    yield Line("1", 1, False, b"b1\n")
    yield Line("1", 0, True, b"warning\n")
    common.note("a note")
    yield Line("1", 0, False, b"a3\n")
    meanwhile()
    yield Line("1", 0, False, b"A2\n", replaces_bytes=6)
    yield Line("1", 1, False, b"", replaces_bytes=3)


@pytest.fixture
def show(monkeypatch):
    def show(events, stdout, stderr):
        with monkeypatch.context() as patch:
            patch.setattr(common, "_notes_transcript", None)
            patch.setattr(sys, "stdout", stdout)
            patch.setattr(sys, "stderr", stderr)
            common.show_live(events, stdout=True, stderr_to="stderr")

    return show


@pytest.mark.parametrize("mode", "wa")
@pytest.mark.parametrize("is_one_file", [False, True])
def test_a_file_that_only_we_write_loses_the_discarded_lines(show, tmp_path, mode, is_one_file):
    with (tmp_path / "out").open(mode) as out, (tmp_path / "err").open(mode) as err:
        print("before", file=out, flush=True)
        show(restarted(), out, out if is_one_file else err)
        print("after", file=out)
    lines = ((tmp_path / "out").read_text() + (tmp_path / "err").read_text()).splitlines()
    assert [line for line in lines if line.isalnum() and line != "warning"] == ["before", "a1", "A2", "after"]
    assert {"warning", "towline: a note"} < set(lines) and sum("They are gone from stdout" in x for x in lines) == 1


def test_a_pipe_or_a_shared_file_gets_the_true_lines_after_a_note(show, tmp_path):
    reading, writing = os.pipe()
    with open(writing, "w") as pipe, (tmp_path / "out").open("a") as out, (tmp_path / "err").open("w") as err:
        show(restarted(), pipe, err)
        show(restarted(lambda: print("other", file=out, flush=True)), out, err)
    with open(reading) as pipe:
        assert pipe.read().split() == ["a1", "a2", "b1", "a3", "A2"]
    assert (tmp_path / "out").read_text().split() == ["a1", "a2", "b1", "a3", "other", "A2"]
    assert (tmp_path / "err").read_text().count("of a discarded run, and the true ones follow") == 2


async def test_following_no_job_ends_at_once():
    assert [event async for event in output.follow(None, [])] == []
