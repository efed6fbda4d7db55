"""Whether the user has written to the very file that a job holds open."""

import os
import subprocess
from types import SimpleNamespace

import pytest

from towline.client.stale import late_inputs
from towline.host.change_times import birth_ns
from towline.store.tree import File


def next_tick(probe):
    """A time of the file system that is later than all changes so far."""
    probe.touch()
    start_ns = probe.stat().st_ctime_ns
    while probe.stat().st_ctime_ns == start_ns:
        probe.touch()
    return probe.stat().st_ctime_ns


@pytest.mark.parametrize(
    ("first", "then", "is_seen"),
    [
        ("echo new >obs; touch note", "chmod 600 obs", True),
        ("echo new >>obs", "chmod +x obs; touch note", True),
        ("touch note", "chmod 600 obs", False),
        ("sed -i s/old/new/ obs", "chmod 600 obs", False),
        ("echo new >spare", "mv spare obs; touch note", False),
        ("true", "mv ../far obs; chmod 600 obs", False),
    ],
)
def test_a_later_change_of_mode_hides_no_write_and_a_move_is_none(tmp_path, monkeypatch, first, then, is_seen):
    (top := tmp_path / "top").mkdir()
    subprocess.run("echo old | tee obs spare >../far", shell=True, cwd=top, check=True)
    obs, spare = (os.fsencode(top / name) for name in ("obs", "spare"))
    if birth_ns(obs) is None:
        pytest.skip("needs a file system that keeps times of birth")
    submitted_ns, opened_ns = (next_tick(tmp_path / "probe") for _ in range(2))
    for command in (first, then):
        subprocess.run(command, shell=True, cwd=top, check=True)
        read_ns = next_tick(tmp_path / "probe")
    before, inputs = SimpleNamespace(entries={obs: File(obs), spare: File(spare)}), SimpleNamespace(supplied=[])
    uses = SimpleNamespace(held_since={obs: opened_ns}, reads={obs: read_ns}, before=before, inputs=inputs)
    monkeypatch.setattr(late_inputs, "_touched_before", lambda _, __, times_ns: [obs] * (times_ns[obs] == read_ns))
    assert late_inputs._stale_reads(uses, submitted_ns) == [obs] * is_seen
