"""What a batch job gets from jobs other than those that simply completed before it."""

import json

import pytest

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until

HEAD = "#!/bin/sh\n#SBATCH -n 1"


def gate(path):
    return f"until [ -e {path} ]; do sleep 0.1; done"


@pytest.fixture
def gates(tmp_path):
    (tmp_path / "gates").mkdir()
    return tmp_path / "gates"


def test_a_leg_gets_the_side_jobs_of_earlier_legs_that_have_ended_even_after_those_legs_are_removed(me, gates):  # noqa: F811
    write(me, f"{HEAD}\n{gate(gates / 'side')}; echo side >>table; echo side >state", "side")
    write(me, f"{HEAD}\nsbatch --parsable side; sbatch --parsable second")
    write(me, f"{HEAD}\necho leg >state; sbatch --parsable third", "second")
    write(me, f"{HEAD}\necho up >&2; {gate(gates / 'leg')}; sbatch --parsable --wrap 'cat table state'", "third")
    [first] = completed(me, "job.slurm")
    side, second = me("logs", first).stdout.split()
    me("wait", "--no-chain", second)
    third = me("logs", second).stdout.strip()
    wait_until(lambda: json.loads(me("status", third, "--json").stdout)["state"] == "running", 300)
    me("remove", first, second)
    for name, job in (("side", side), ("leg", third)):
        (gates / name).touch()
        me("wait", "--no-chain", job)
    me("wait", "--no-chain", last := me("logs", third).stdout.split()[-1])
    assert me("logs", last).stdout == "side\nleg\n"


def test_a_members_next_leg_gets_nothing_of_the_other_members(me, gates):  # noqa: F811
    call = f"{gate(gates / 'go')}; sbatch --parsable --wrap 'cat made*'"
    write(me, f"{HEAD} -a 1-2\ni=$SLURM_ARRAY_TASK_ID; echo $i >made$i; [ $i = 1 ] || {{ {call}; }}", "apart")
    write(me, f"{HEAD}\nsbatch apart")
    completed(me, "job.slurm")
    me("wait", "--no-chain", "apart:1")
    (gates / "go").touch()
    me("wait", "--no-chain", "apart:2")
    me("wait", "--no-chain", last := me("logs", "apart:2").stdout.strip())
    assert me("logs", last).stdout == "2\n"


def test_a_follower_gets_the_checkpoint_of_a_job_that_was_cancelled_while_held(me, gates):  # noqa: F811
    write(me, f"{HEAD}\ntouch state; {gate(gates / 'never')}")
    [first] = me("submit", "job.slurm").stdout.split()
    wait_until(lambda: "state" in me("ls", first).stdout, 300)
    me("hold", first)
    wait_until(lambda: json.loads(me("status", first, "--json").stdout)["state"] == "queued", 300)
    me("cancel", first)
    write(me, f"{HEAD} -d afterany:{first}\necho state*")
    assert me("logs", *completed(me, "job.slurm")).stdout == "state\n"


def test_members_that_share_a_table_and_a_log_give_their_follower_every_row(me):  # noqa: F811
    write(me, f"{HEAD} -a 1-3 -o shared.log\necho $SLURM_ARRAY_TASK_ID | tee -a table")
    first, *_ = completed(me, "job.slurm")
    write(me, f"{HEAD} -d afterok:{first}\nsort table")
    assert me("logs", *completed(me, "job.slurm")).stdout == "1\n2\n3\n"


def test_writes_through_links_and_in_written_folders_arrive_at_their_own_paths(me, tmp_path):  # noqa: F811
    for folder in (me.cwd / "member", scratch := tmp_path / "scratch"):
        folder.mkdir()
    (me.cwd / "restart").write_text("0\n")
    (me.cwd / "member/restart").symlink_to("../restart")
    write(me, f"{HEAD}\necho 30 >restart; echo 31 >{scratch}/day", "member/job.slurm")
    [first] = completed(me, "--input", "member", "--writes", scratch, "job.slurm")
    write(me, f"{HEAD} -d afterok:{first}\ncat restart {scratch}/day; readlink member/restart")
    assert me("logs", *completed(me, "--writes", scratch, "job.slurm")).stdout == "30\n31\n../restart\n"
    (me.cwd / "where").write_text(str(scratch))
    write(me, f'{HEAD} -d afterok:{first}\ncat "$(cat where)"/day')
    assert (
        f"with --writes {scratch}"
        in me("wait", "--no-chain", *me("submit", "job.slurm").stdout.split(), status=1).stderr
    )


def test_a_flag_that_the_first_leg_removed_stays_removed_for_a_job_that_takes_the_last_legs_files(me):  # noqa: F811
    (me.cwd / "cold").touch()
    write(me, f"{HEAD}\nrm cold; sbatch --parsable --wrap 'touch warm'")
    me("wait", "--no-chain", last := me("logs", *completed(me, "job.slurm")).stdout.strip())
    [job] = completed(me, "--input-from", f"{last}:*", "-n", 1, "--", "sh", "-c", "echo col[d] war[m]")
    assert me("logs", job).stdout == "col[d] warm\n"


DAY = "echo $(($(cat day 2>/dev/null) + 30)) >new; mv new day; cat day"


@pytest.mark.parametrize(("options", "days"), [([], "30 60 90"), (["--array", "1-3%1"], "30 30 30")])
def test_members_of_a_scripts_own_array_that_run_in_turn_go_on_from_each_other(me, options, days):  # noqa: F811
    write(me, f"{HEAD} -a 1-3%1\n{DAY}")
    ids = completed(me, *(words := ["--key", days, *options, "job.slurm"]))
    assert [me("logs", each).stdout.strip() for each in ids] == days.split()
    assert completed(me, *words) == ids


def test_so_do_those_that_a_job_submits_even_past_one_that_is_cancelled(me, gates):  # noqa: F811
    write(me, f"{HEAD}\n{gate(gates / 'go')}; {DAY}", "turns")
    write(me, f"{HEAD}\nsbatch -a 1-3%1 turns")
    completed(me, "job.slurm")
    me("cancel", "turns:2")
    (gates / "go").touch()
    me("wait", "--no-chain", "turns:3")
    assert me("logs", "turns:3").stdout == "60\n"


def test_singleton_in_a_job_follows_a_namesake_that_ended_while_the_caller_ran(me, gates):  # noqa: F811
    write(me, f"{HEAD} -d singleton\n{DAY}", "single")
    write(me, f"{HEAD}\n{gate(gates / 'go')}; sbatch --parsable single")
    [caller] = me("submit", "job.slurm").stdout.split()
    completed(me, "single")
    (gates / "go").touch()
    me("wait", "--no-chain", caller)
    me("wait", "--no-chain", second := me("logs", caller).stdout.strip())
    assert me("logs", second).stdout == "60\n"


def test_a_call_whose_members_would_depend_on_too_many_jobs_is_refused_with_a_remedy(me):  # noqa: F811
    first = "first=$(sbatch --parsable -a 1-1500 --wrap true)"
    write(me, f"{HEAD}\n{first}; sbatch -d aftercorr:$first -a 1-1500 --wrap true")
    assert (
        "Let one small job depend"
        in me("wait", "--no-chain", *me("submit", "job.slurm").stdout.split(), status=1).stderr
    )


def test_singleton_jobs_of_members_do_not_share_a_folder_of_writes_in_silence(me, tmp_path):  # noqa: F811
    (scratch := tmp_path / "scratch").mkdir()
    (me.cwd / "namelist").write_text("member{member}\n")
    write(me, f"{HEAD} -J tally-{tmp_path.name}\necho 1 >>{scratch}/count", "tally")
    write(me, f"{HEAD}\nsbatch --parsable -d singleton tally")
    members = completed(me, "--array", "1-2", "--template", "namelist", "--writes", scratch, "job.slurm")
    said = me("wait", "--no-chain", *(me("logs", member).stdout.strip() for member in members), status=1).stderr
    assert said.count(f"would not see what that writes in {scratch}") == 1
