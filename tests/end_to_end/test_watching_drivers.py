"""A driver that submits through the stand-ins, and then only watches for its jobs' files."""

import subprocess

from tests.support.command import towline  # noqa: F401
from tests.support.lab import wait_until
from towline.client.workflows.ledger import Ledger
from towline.net.handshake import WIRE_VERSION


def test_the_files_of_members_and_of_next_legs_come_unasked_and_the_watcher_then_ends(towline, tmp_path):  # noqa: F811
    def sh(code):
        env = {**towline.env, "PATH": f"{tmp_path}/bin:/usr/bin:/bin"}
        return subprocess.check_output(["sh", "-ec", code], cwd=towline.cwd, env=env, text=True, input="")

    def wait_for(*names):
        wait_until(lambda: all((towline.cwd / name).exists() for name in names), 300)

    towline("submit", "-n", 1, "true")
    towline("stand-ins", tmp_path / "bin")
    (towline.cwd / "last").write_text("#!/bin/sh\ncat done_1 done_2 >all\n")
    sh("sbatch -a 1-2 --wrap 'echo $SLURM_ARRAY_TASK_ID >done_$SLURM_ARRAY_TASK_ID'")
    wait_for("done_1", "done_2")
    wait_until(lambda: not sh("squeue -h"), 300)
    sh("sbatch --wrap 'sbatch last'")
    wait_for("all")
    wait_until(lambda: sh("sacct -n -S now-1day -o State").split() == ["COMPLETED"] * 4, 300)
    assert sh("cat all") == "1\n2\n"

    def has_no_watcher():
        [folder] = (towline.home / "stand-ins").iterdir()
        with Ledger(folder).watching() as is_free:
            return is_free

    wait_until(has_no_watcher)


def test_a_watcher_that_an_earlier_release_has_left_keeps_no_new_one_out(tmp_path, monkeypatch):
    ledger = Ledger(tmp_path)
    with ledger.watching() as first, ledger.watching() as second:
        monkeypatch.setattr("towline.client.workflows.ledger.WIRE_VERSION", WIRE_VERSION + 1)
        with ledger.watching() as of_next_release:
            assert (first, second, of_next_release) == (True, False, True)


def test_the_watcher_gives_way_to_stand_ins_and_holds_none_up_for_ever(tmp_path):
    ledger = Ledger(tmp_path)
    with ledger.without_watcher() as one, ledger.without_watcher() as another, ledger.watchers_turn() as has_turn:
        assert one and another and not has_turn
    with ledger.watchers_turn() as has_turn, ledger.without_watcher(0.1) as is_alone:
        assert has_turn and not is_alone
