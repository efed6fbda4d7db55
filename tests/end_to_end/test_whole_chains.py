"""`wait` and `fetch` take a member for its whole chain."""

import json
import re
import subprocess

import pytest

from tests.client.played import files_in
from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import (
    TOWLINE,
    shared_home,  # noqa: F401
)
from tests.support.lab import wait_until
from towline.client import Client
from towline.client.chains import descendants
from towline.protocol.job_names import as_ranges

LEGS = """#!/bin/bash
    #SBATCH -n 1
    echo $SLURM_ARRAY_TASK_ID >>legs
    leg=$(wc -l <legs)
    [ $leg = 3 ] || sbatch --parsable -J leg$leg ${SLURM_ARRAY_TASK_ID:+-a $SLURM_ARRAY_TASK_ID} $HOLD job.slurm
    [ $leg != "$FAILS" ]"""


def legs_in(top):
    return {str(path.parent.relative_to(top)): path.read_text().split("\n")[:-1] for path in top.rglob("legs")}


def test_the_advised_commands_bring_each_members_last_leg_to_its_own_folder(me, tmp_path):  # noqa: F811
    write(me, LEGS)
    firsts, results = me("submit", "--array", "1-2", "job.slurm").stdout.split(), tmp_path / "results"
    me("wait", *firsts)
    me("fetch", "--no-chain", *firsts, results)
    assert legs_in(results) == {"1": ["1"], "2": ["2"]}
    for named in (firsts, firsts, ["leg2:1-2"]):
        me("fetch", *named, results)
        assert legs_in(results) == {"1": ["1"] * 3, "2": ["2"] * 3} and not list(results.rglob("*.yours*"))


def test_wait_fails_for_a_later_leg_and_fetch_follows_to_the_end(me, tmp_path):  # noqa: F811
    write(me, LEGS)
    [first] = completed(me, "job.slurm", FAILS="3")
    me("fetch", "-f", first, tmp_path / "followed")
    assert legs_in(tmp_path / "followed") == {".": [""] * 3}
    assert "failed" in me("wait", first, status=1).stderr


def test_a_chain_that_goes_on_is_waited_for_and_named(me, tmp_path):  # noqa: F811
    (gates := tmp_path / "gates").mkdir()
    write(me, f"#!/bin/sh\n#SBATCH -n 1\nuntil [ -e {gates}/go ]; do sleep 0.1; done")
    [gate] = me("submit", "--env", f"TOWLINE_WRITABLE={gates}", "job.slurm").stdout.split()
    write(me, LEGS)
    [first] = completed(me, "job.slurm", HOLD=f"-d afterany:{gate}")
    me("wait", first, "--timeout", "1s", status=124)
    assert "the chain goes on with job" in me("fetch", first, tmp_path / "out").stderr
    assert legs_in(tmp_path / "out") == {".": [""]}
    (gates / "go").touch()
    me("wait", first)
    assert "goes on" not in me("fetch", first, tmp_path / "out").stderr
    assert legs_in(tmp_path / "out") == {".": [""] * 3}


def test_jobs_that_end_a_chain_side_by_side_are_named_and_a_spare_one_is_not(me, tmp_path):  # noqa: F811
    write(
        me,
        """#!/bin/bash
        #SBATCH -n 1
        for name in a b; do sbatch --parsable --wrap "echo >$name"; done
        sbatch -Q -d afternotok:$SLURM_JOB_ID --wrap 'echo >spare'""",
    )
    me("wait", first := me("submit", "job.slurm").stdout.strip())
    one, other = (me("status", "--json", alias).stdout for alias in me("logs", first).stdout.split())
    ids = sorted(int(json.loads(status)["id"]) for status in (one, other))
    assert f"has also submitted jobs {as_ranges(map(str, ids))}, whose" in me("fetch", first, tmp_path / "out").stderr
    assert not {"a", "b", "spare"} & {path.name for path in (tmp_path / "out").iterdir()}


def chain_of(me, first):  # noqa: F811
    """The ids of the jobs that it has submitted so far, directly or not."""
    with Client(me.home) as client:
        return [each.job.id for each in descendants(client, [first])]


def submit_gated(me, tmp_path, script):  # noqa: F811
    """The script may call `gate`, which waits until `go` is made in the folder that is returned."""
    (gates := tmp_path / "gates").mkdir()
    gate = f"gate() {{ touch {gates}/ready; until [ -e {gates}/go ]; do sleep 0.1; done; }}"
    write(me, f"#!/bin/bash\n#SBATCH -n 1 -o /dev/null\n{gate}\n{script}")
    return me("submit", "--env", f"TOWLINE_WRITABLE={gates}", "job.slurm", 1).stdout.strip(), gates


def test_removed_legs_stay_links_of_their_chain(me, tmp_path):  # noqa: F811
    script = "[ $1 != 4 ] || gate; echo $1 >year; [ $1 = 4 ] || sbatch job.slurm $(($1 + 1))"
    first, gates = submit_gated(me, tmp_path, script)
    wait_until((gates / "ready").exists, 300)
    second, third, fourth = chain_of(me, first)
    for removed in ([second, third], [first]):
        me("remove", *removed)
        me("wait", first, "--timeout", "0s", status=124)
        assert re.search(rf"(?m)^{fourth} +job.slurm +4 +running", me("status").stdout)
    assert "no later leg has files yet" in me("fetch", first, tmp_path / "out", status=1).stderr
    with subprocess.Popen([TOWLINE, "fetch", "-f", first, tmp_path / "out"], env=me.env) as fetch:
        (gates / "go").touch()
        assert fetch.wait(300) == 0
    me("wait", first)
    assert (tmp_path / "out/year").read_text() == "4\n"


def test_a_later_failure_is_named_by_each_command_and_counts_after_its_removal(me, tmp_path):  # noqa: F811
    first, gates = submit_gated(
        me, tmp_path, "[ $1 = 2 ] && gate || { sbatch job.slurm 2; sbatch --mem=100T --wrap :; }"
    )
    wait_until((gates / "ready").exists, 300)
    second, never_ran = chain_of(me, first)
    for command in ("cancel", "hold"):
        assert f"towline {command} {second}" in me(command, first, status=1).stderr
    (gates / "go").touch()
    me("wait", first, status=1)
    assert f"job {never_ran} of the chain has failed" in me("fetch", first, tmp_path / "out").stderr
    assert f"towline rerun {never_ran}" in me("rerun", "--failed", first, status=1).stderr
    me("remove", second, never_ran)
    assert f"job {never_ran} failed" in me("wait", first, status=1).stderr
    assert f"job {second}, whose files have been removed" in me("fetch", first, tmp_path / "other").stderr


@pytest.mark.parametrize("place", [".", "../out"])
def test_a_followed_chain_ends_as_its_last_leg_has_left_it(me, tmp_path, place):  # noqa: F811
    script = """[ $1 != 2 ] || gate
        echo $1 >restart$1; echo $1 >>table; rm -f restart$(($1 - 1))
        [ $1 = 3 ] || sbatch -J year$(($1 + 1)) job.slurm $(($1 + 1))
        [ $1 != 1 ] || sbatch -J post -o /dev/null --wrap 'sbatch -J tape -o /dev/null --wrap :'"""
    first, gates = submit_gated(me, tmp_path, script)
    command = [TOWLINE, "fetch", "-f", first, place]
    with subprocess.Popen(command, cwd=me.cwd, env=me.env, stdin=subprocess.DEVNULL) as fetch:
        try:
            wait_until((me.cwd / place / "restart1").exists, 300)
            (gates / "go").touch()
            assert fetch.wait(300) == 0
        finally:
            fetch.kill()
    (me.cwd / place / "job.slurm").unlink()
    assert files_in(me.cwd / place) == {"restart3": "3", "table": "1 2 3"}


def test_run_prints_each_line_of_a_shared_log_once(me):  # noqa: F811
    leg = "echo year $1; [ $1 = 3 ] || sbatch -Q job.slurm $(($1 + 1))"
    write(me, f"#!/bin/sh\n#SBATCH -n 1 --open-mode=append -o log\n{leg}")
    (me.cwd / "log").write_text("year 0\n")
    assert me("run", "job.slurm", 1).stdout == "year 1\nyear 2\nyear 3\n"
    assert (me.cwd / "log").read_text() == "year 0\nyear 1\nyear 2\nyear 3\n"


def test_a_folder_passes_from_a_legs_first_try_and_what_that_submitted_to_its_rerun(me, tmp_path):  # noqa: F811
    (gates := tmp_path / "gates").mkdir()
    leg = f"echo $1 $(ls {gates}) >year; [ $1 = 3 ] || [ $1$(ls {gates}) = 2last ] || sbatch job.slurm $(($1 + 1))"
    write(me, f"#!/bin/sh\n#SBATCH -n 1 -o /dev/null\n{leg}")
    firsts = me("submit", "--array", "1-2", "--env", f"TOWLINE_WRITABLE={gates}", "job.slurm", 1).stdout.split()
    me("wait", *firsts)
    me("fetch", *firsts, results := tmp_path / "results")
    (gates / "last").touch()
    me("wait", me("rerun", chain_of(me, firsts[1])[0]).stdout.strip())
    assert "chain" not in me("fetch", *firsts, results).stderr
    assert {name: text for name, text in files_in(results).items() if "year" in name} == {
        "1/year": "3",
        "2/year": "2 last",
    }


def test_the_stand_ins_do_not_take_a_first_trys_file_for_the_users(me, sh, tmp_path):  # noqa: F811
    leg = f"echo $(($(cat year) + 1)) >year; [ $1 = 2 ] && exec ls {tmp_path}/mended; sbatch job.slurm 2"
    write(me, f"#!/bin/sh\n#SBATCH -n 1\n{leg}")
    first = sh("echo 0 >year; sbatch --parsable job.slurm 1")
    me("wait", first, status=1)
    wait_until(lambda: not sh("squeue -h") and (me.cwd / "year").read_text() == "2\n", 300)
    (tmp_path / "mended").touch()
    me("wait", again := me("rerun", *chain_of(me, first)).stdout.strip())
    wait_until(lambda: not sh("squeue -h"), 300)
    assert sh(f"sacct -X -n -o state -j {again}") == "COMPLETED"


def test_an_analysis_gets_each_members_last_leg_or_fails_with_it(me):  # noqa: F811
    leg = "echo $1 >year; [ $1.$TOWLINE_MEMBER != 2.3 ] || exit 1; [ $1 = 3 ] || sbatch job.slurm $(($1 + 1))"
    write(me, f"#!/bin/sh\n#SBATCH -n 1 -o /dev/null\n{leg}")
    firsts = me("submit", "--array", "1-3", "job.slurm", 1).stdout.split()

    def analysis(members, *options):
        taken = "--input-from", f"{as_ranges(members)}:year:m{{from}}"
        return me("submit", *taken, *options, "-n", 1, "--", "sh", "-c", "cat m*/year").stdout.strip()

    sound, broken, tolerant = analysis(firsts[:2]), analysis(firsts), analysis(firsts, "--needs-at-least", 2)
    for job in (sound, tolerant):
        me("wait", job)
        assert me("logs", job).stdout == "3\n3\n"
    assert f"it needs job {chain_of(me, firsts[2])[0]}, which failed" in me("wait", broken, status=1).stderr


def test_a_leg_replaces_what_an_earlier_one_has_made_whichever_job_brought_it(me, tmp_path):  # noqa: F811
    side = "sbatch -o /dev/null -J post --wrap 'sbatch -o /dev/null -J tape --wrap :'"
    first, gates = submit_gated(me, tmp_path, f"echo $1 >year; [ $1 = 2 ] && gate || {{ sbatch job.slurm 2; {side}; }}")
    wait_until(lambda: len(chain_of(me, first)) == 3, 300)
    me("wait", tape := chain_of(me, first)[-1])
    me("fetch", tape, ".")
    (gates / "go").touch()
    me("wait", first)
    assert f"Fetch job {chain_of(me, first)[0]} there" in me("fetch", "--no-chain", first, ".", status=1).stderr
    me("fetch", first, ".")
    assert {path.name: path.read_text() for path in me.cwd.glob("year*")} == {"year": "2\n"}


def test_a_folder_gets_its_first_mode_back_from_a_later_leg(me, tmp_path):  # noqa: F811
    (me.cwd / "out").mkdir()
    (me.cwd / "out").chmod(0o755)
    script = "case $1 in 1) chmod 700 out;; 2) gate; chmod 755 out;; 3) exit;; esac; sbatch job.slurm $(($1 + 1))"
    first, gates = submit_gated(me, tmp_path, script)
    wait_until((gates / "ready").exists, 300)
    me("fetch", first, ".")
    (gates / "go").touch()
    me("wait", first)
    me("fetch", first, ".")
    assert (me.cwd / "out").stat().st_mode & 0o777 == 0o755


def test_a_fetch_just_after_a_rerun_does_not_take_the_first_try_for_the_users(me, tmp_path):  # noqa: F811
    first, gates = submit_gated(me, tmp_path, "echo $1 >year; [ $1 = 2 ] && gate || sbatch job.slurm 2")
    wait_until((gates / "ready").exists, 300)
    me("cancel", *(tries := chain_of(me, first)))
    me("fetch", first, out := tmp_path / "out")
    me("rerun", *tries)
    me("fetch", first, out)
    (gates / "go").touch()
    me("wait", first)
    me("fetch", first, out)
    assert {path.name: path.read_text() for path in out.glob("year*")} == {"year": "2\n"}
