"""Nodes that each have a /dev/shm of their own."""

import pytest

from tests.support.lab import running_lab, site, trace


def test_a_listing_shows_another_nodes_file(tmp_path):
    (inputs := tmp_path / "in").mkdir()
    sites = (site(name, slots_per_node=1, node_limit=1, max_nodes_per_pilot=1) for name in ("east", "west"))
    wait = "until [ -e {} ]; do sleep 0.1; done".format
    stage = f"echo > /dev/shm/staged-table; touch staged; {wait('seen')}"
    look = f"{wait('staged')}; echo /dev/shm/staged-*; touch seen"
    with running_lab(tmp_path / "lab", trace(*sites), stores=1, gateways=1) as lab:
        script = f"if [ $PMI_RANK = 0 ]; then {stage}; else {look}; fi"
        assert lab.towline("run", "-n", 2, "--", "sh", "-c", script, cwd=inputs).stdout == "/dev/shm/staged-table\n"


def printed_in_turns(tmp_path, *turns, shell="sh"):
    """Two ranks, each on a node of its own, run the commands in turn. If the job fails, it gives the reason."""
    (inputs := tmp_path / "in").mkdir()
    sites = (site(name, slots_per_node=1, node_limit=1, max_nodes_per_pilot=1) for name in ("east", "west"))
    with (inputs / "go").open("w") as script:
        for at, turn in enumerate(turns):
            wait = f"until [ -e turn{at} ]; do sleep 0.1; done" if at else ":"
            script.write(f"if [ $PMI_RANK = {at % 2} ]; then {wait}; ({turn}) >> log; touch turn{at + 1}; fi\n")
    with running_lab(tmp_path / "lab", trace(*sites), stores=1, gateways=1) as lab:
        done = lab.towline("run", "-n", 2, "--", shell, "go", cwd=inputs, check=False)
    return done.stderr if done.returncode else (inputs / "log").read_text().split()


def test_rm_f_of_another_nodes_file_claims_it_once(tmp_path):
    by_name = "[ -e /dev/shm/task.a ] && rm -f /dev/shm/task.a && echo a$PMI_RANK"
    by_list = "cd /dev/shm; for task in $(ls | grep task); do rm -f $task; echo $task$PMI_RANK; done"
    turns = ["touch /dev/shm/task.a", f": /dev/shm/*; {by_name}", f"{by_name}; echo > /dev/shm/task.b", by_list]
    turns += [by_list, by_list, "echo > /dev/shm/task.b; echo /dev/shm/task.*"]
    assert printed_in_turns(tmp_path, *turns) == ["a1", "task.b1", "/dev/shm/task.b"]


@pytest.mark.parametrize("shell", ["sh", "bash", "ksh93"])
def test_rm_f_of_a_glob_leaves_another_node_what_it_has_staged(tmp_path, shell):
    tidy, stage = "du /dev/shm/stage.* > /dev/null; rm -f /dev/shm/stage.*", "echo {0} > /dev/shm/stage.{0}".format
    turns = stage(0), f"{stage(1)}; {tidy}", f"cat /dev/shm/stage.*; {stage(2)}", tidy, "cat /dev/shm/stage.2"
    assert printed_in_turns(tmp_path, *turns, shell=shell) == ["0", "2"]


def test_a_rank_that_creates_and_then_reads_another_nodes_file_fails_the_job(tmp_path):
    turns = "echo 7 > /dev/shm/table", "cat <> /dev/shm/table; rm /dev/shm/table"
    assert "two ranks use /dev/shm/table" in printed_in_turns(tmp_path, *turns)


def test_one_that_fills_it_or_only_locks_it_does_not(tmp_path):
    use = "cd /dev/shm; cat <> table; echo 7 >> table; flock lock cat table; : > other; : >> log; cat other log"
    assert printed_in_turns(tmp_path, f"{use}; echo > lock; echo > other; echo > log", use) == ["7", "7"]


def test_a_guarded_loop_that_tidies_up_leaves_another_nodes_file(tmp_path):
    tidy = "for f in /dev/shm/model.*; do [ -e $f ] || continue; rm -f $f; done"
    turns = "echo 0 > /dev/shm/model.0", f"echo 1 > /dev/shm/model.1; {tidy}", "cat /dev/shm/model.0"
    assert printed_in_turns(tmp_path, *turns) == ["0"]
