"""The stand-ins for Slurm's commands on the submitter's host, with a real deployment and beside a real Slurm."""

import re
import subprocess

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until
from tests.support.slurm import slurm_clusters
from tests.support.slurm_answers import answer_of_slurm
from towline.client.workflows.watcher import POLLS_ONLY_VARIABLE
from towline.site.providers import shell


@pytest.fixture
def sh(me, tmp_path):  # noqa: F811
    me("stand-ins", folder := tmp_path / "stand ins", "--env", "TIDE=high water")

    def run(code, status=0):
        env = {**me.env, "PATH": f"{folder}:/usr/bin:/bin", POLLS_ONLY_VARIABLE: "1"}  # each test chooses when to poll
        done = subprocess.run(["bash", "-ec", code], cwd=me.cwd, env=env, capture_output=True, text=True, input="")
        assert done.returncode == status and "Traceback" not in done.stderr, done.stderr
        return (done.stderr if status == 1 else done.stdout).strip()

    return run


def test_jobs_leave_the_directory_as_a_shared_file_system_would(me, sh):  # noqa: F811
    """Nothing polls before all are submitted, so each starts without the others' files."""
    sh("echo old >stale; echo head >table; mkdir ../scratch; ln -s ../scratch out")
    array = sh("sbatch --parsable -a 1-2 --wrap 'i=$SLURM_ARRAY_TASK_ID; echo $i >out/$i; echo $i >>table'")
    first = sh("printf '#!/bin/sh\\n#SBATCH -J lost\\necho $TIDE >state; touch draft; rm stale' | sbatch -J first")
    first = first.removeprefix("Submitted batch job ")
    sh("printf '#!/bin/sh\\necho third >>state' >third")
    sh(f"sbatch -d afterok:{first} -J second --wrap 'sed -i s/high/low/ state; rm draft; sbatch third'")
    wait_until(lambda: not sh("squeue -h"), 300)
    assert sh("sacct -nP -S now-1day -o JobName,State").split()[-5:] == [
        f"{name}|COMPLETED" for name in ("wrap", "wrap", "first", "second", "third")
    ]
    assert sh(f"sacct -nP -o JobID -j {array}") == f"{array}_1\n{array}_2"
    assert sh("ls -I 'slurm-*.out'").split() == ["out", "state", "table", "third"]
    assert sh("cat state ../scratch/*; sort table") == "low water\nthird\n1\n2\n1\n2\nhead"


def test_a_job_that_would_undo_anothers_change_fails(sh):
    sh("echo 0 >count")
    jobs = [sh(f"sbatch --parsable --wrap 'echo $(($(cat count) + {step})) >count'") for step in (1, 2)]
    wait_until(lambda: not sh(f"squeue -h -j {','.join(jobs)}"), 300)
    assert sorted(sh(f"sacct -n -o State -j {','.join(jobs)}").split()) == ["COMPLETED", "FAILED"]
    assert sh("sort count*") == "1\n2"
    assert "count, which another job or program also wrote" in sh("cat slurm-*.out")


def test_a_dependency_does_not_bring_back_what_was_removed_after_the_jobs_end(sh):
    first = sh("sbatch --parsable --wait --wrap 'touch good.obs bad.obs'")
    assert sh(f"rm bad.obs; sbatch -Q --wait -d afterok:{first} --wrap 'echo *.obs >used'; cat used") == "good.obs"


@pytest.mark.parametrize("how", ["rm -r run", "mv run old"])
def test_a_new_directory_of_the_same_name_gets_nothing_of_an_abandoned_job(me, sh, how):  # noqa: F811
    me("wait", trial := sh("mkdir run; cd run; sbatch --parsable --wrap 'echo trial >restart'"))
    sh(f"{how}; mkdir run; cd run; sbatch -Q -W -o log --wrap 'cat restart || true'")
    assert sh(f"sacct -nP -j {trial} -o State; ls run").split() == ["FAILED", "log"]


def test_a_poll_after_fetches_only_removes_what_the_jobs_removed(me, sh):  # noqa: F811
    jobs = []
    for code in ("echo 1 >state; touch moved; rm stale", "echo 2 >state"):
        after = f"-d afterok:{jobs[0]}" if jobs else ""
        jobs.append(sh(f"[ -e state ] || touch stale; sbatch --parsable {after} --wrap '{code}'"))
        me("wait", jobs[-1]), me("fetch", jobs[-1], ".")
    sh("echo 20 >state; rm moved")
    assert sh(f"sacct -nP -o State -j {','.join(jobs)}; ls -I '*.out'; cat state").split() == [
        "COMPLETED",
        "COMPLETED",
        "state",
        "20",
    ]


def test_a_poll_after_a_fetch_of_the_last_leg_removes_what_an_earlier_one_had_rewritten(me, sh):  # noqa: F811
    first = sh("mkdir d; echo 1 | tee old d/old >/dev/null; sbatch --parsable --wrap 'echo 10 | tee old d/old'")
    me("wait", last := sh(f"sbatch --parsable -d afterok:{first} --wrap 'mv old new; rm -r d'"))
    me("fetch", last, ".")
    states = sh(f"sacct -nP -o State -j {first},{last}; ls -I '*.out'; cat new")
    assert states.split() == ["COMPLETED", "COMPLETED", "new", "10"]


def test_lines_for_a_log_of_writes_that_has_been_rotated_begin_a_new_one(me, sh):  # noqa: F811
    sh("echo old >../log; printf '#!/bin/sh\\n#TOWLINE --writes ../log\\necho job >>../log' >job.sh")
    me("wait", job := sh("sbatch --parsable job.sh"))
    assert sh(f"mv ../log ../log.1; sacct -nP -o State -j {job}; cat ../log") == "COMPLETED\njob"


def test_a_job_fails_if_its_file_of_writes_cannot_come_back(me, sh):  # noqa: F811
    sh("echo old >../latest; printf '#!/bin/sh\\n#TOWLINE --writes ../latest\\necho job >../latest' >job.sh")
    me("wait", job := sh("sbatch --parsable job.sh"))
    assert sh(f"echo mine >../latest; sacct -nP -o State -j {job}; cat ../latest") == "FAILED\nmine"
    assert f"its version is {me.cwd}/outside/" in sh("cat slurm-*.out")


SESSION = """
ok=$(sbatch --parsable --wait -p low --mem=100 -t 5 -J tide --wrap 'echo $SLURM_JOB_NAME' -o ok.log)
bad=$(sbatch --parsable -W -p low --mem=100 -t 5 -J tide -n 2 -N 1 --wrap 'exit 3' -o /dev/null) || echo status $?
long=$(sbatch -p low --mem=100 -t 1:00:00 -J 'a long name' --wrap 'sleep 3000' | sed 's/Submitted batch job //')
next=$(sbatch --parsable -p low --mem=100 -t 5 -J tide -d afterany:$long --wrap true)
until [ "$(squeue -h -j $long -o %T)" = RUNNING ]; do sleep 0.2; done
while [ -n "$(squeue -h -j $ok,$bad)" ]; do sleep 0.2; done
cat ok.log
squeue | sed -n 1p
squeue -j $long -o '%.9P %.8j %.2t %T %.10l %.6D'
squeue -j $next -O Name:.6,StateCompact:4,State:'|',TimeLimit
squeue -n none -o '%i %A %F %K %u %M %L %S %e %V %C %N %r %R %Z %a %q %o %B'
squeue --format='%j|%T' --states=all --noheader --name tide | sort
squeue -h -t pd,r -o %t --me | sort
squeue -h -j $ok; squeue -h -j $ok,99999
squeue -h -j 99999 2>&1 | grep -o 'Invalid job id specified'
squeue -h -j 99999 || echo status $?
scontrol show job $bad | grep -oE '\\b(JobName|JobState|ExitCode|TimeLimit)=\\S*'
scancel $next; scancel --name 'a long name'; scancel $ok 99999
while [ -n "$(squeue -h -j $long,$next)" ]; do sleep 0.2; done
squeue -h -t all -j $long,$next -o %T
for call in 'sbatch absent' 'sbatch ok.log' 'sbatch --bogus' 'sbatch --wrap true ok.log' sbatch scancel 'squeue -t lost'
do
    $call </dev/null || echo $call is refused
done
"""


def test_the_commands_answer_as_slurms_do(sh, tmp_path):
    def under_slurm():
        (real := tmp_path / "real").mkdir()
        with slurm_clusters(tmp_path, ["a"]) as clusters:
            return clusters["a"].run("bash", "-ec", f"cd {real}\n{SESSION}").strip()

    assert sh(SESSION) == answer_of_slurm("commands", SESSION, under_slurm)


async def test_an_agent_reaches_the_centres_commands_past_the_stand_ins(sh, tmp_path):
    for name in ("centre", "links"):
        (tmp_path / name).mkdir()
    (tmp_path / "links/sbatch").symlink_to(tmp_path / "stand ins/sbatch")
    (tmp_path / "centre/sbatch").symlink_to("/bin/echo")
    path = f"{tmp_path}/links:{tmp_path}/stand ins"
    assert (await shell.run(["sbatch", "a  b", "*"], {"PATH": f"{path}:{tmp_path}/centre"})).check() == "a  b *\n"
    assert "only Towline's stand-in" in (await shell.run(["/bin/sh", "-c", "sbatch"], {"PATH": path})).complaint
    assert "a pilot must go" in sh("sbatch --wrap 'srun python -m towline.pilot --node 0'", status=1)


def test_nothing_else_is_overwritten_and_bad_options_are_refused(me):  # noqa: F811
    (me.cwd / "squeue").write_text("the centre's")
    assert "is no stand-in" in me("stand-ins", ".", status=1).stderr
    assert re.search("cannot set --bogus", me("stand-ins", "new", "--bogus", "1", status=1).stderr)
    assert [path.name for path in me.cwd.iterdir()] == ["squeue"]
