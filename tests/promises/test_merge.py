"""Records from machines whose clocks have nothing in common are judged as one."""

import json

import pytest

from tests.promises.checker import judge
from tests.promises.machines.merge import merge
from tests.promises.record import Record

OFFSETS_S = {"old": -5000.0, "new": 900.0}  # from each machine's clock to the users'


def write_lines(path, events):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(event) + "\n" for event in events))


def note_a_rank(directory, machine, process, parent, born_s, got_s):
    """It sends a message, and gets one from rank 1. Times are given on the users' clock."""
    own = directory / "machines" / f"{machine}+boot"
    samples = [(OFFSETS_S[machine] + 3.0, 2.0), (OFFSETS_S[machine], 0.001)]  # the first met a slow network
    clocks = [{"event": "clock", "at_s": 0, "offset_s": offset_s, "error_s": error_s} for offset_s, error_s in samples]
    write_lines(own / "record.jsonl", clocks)
    born, sent, asked, got = (
        round((at_s - OFFSETS_S[machine]) * 1e9) for at_s in (born_s, born_s + 1, got_s - 1, got_s)
    )
    (own / "notes").mkdir()
    (own / "notes" / "job").write_text(
        f"b {process} {born} 0 {parent} 0 0 7 {machine}\n"
        f"s {process} {sent} 0 0 0 0 0\n"
        f"r {process} {got} 1 {process} 0 {sent} {asked}\n"
    )


@pytest.mark.parametrize(("old_got_s", "split"), [(1019.0, False), (1022.0, True)])
def test_a_gang_is_split_only_if_it_overlaps_its_heir_on_one_clock(tmp_path, old_got_s, split):
    job = {"event": "submitting", "at_s": 1001.0, "job": "job", "ranks": 1, "shape": "", "fail_at_step": -1}
    write_lines(tmp_path / "record.jsonl", [{"event": "opened", "at_s": 1000.0, "unix_s": 0.0}, job])
    (tmp_path / "notes").mkdir()
    note_a_rank(tmp_path, "old", process=1, parent=0, born_s=1010.0, got_s=old_got_s)
    note_a_rank(tmp_path, "new", process=2, parent=1, born_s=1020.0, got_s=1030.0)
    merge(tmp_path)
    record = Record(tmp_path)
    old, new = record.notes("job").processes.values()
    assert (old.born_s, new.born_s, new.parent) == (1010.0, 1020.0, old)
    assert any(breach.promise == 5 for breach in judge(record)) == split
