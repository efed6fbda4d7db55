"""Listings, tests, links and later reads count as uses, where the job was after what has changed."""

import sys

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_rivals import GATE, jobs  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811

FILES = (
    "mkdir in; echo 1 >in/a; echo 1 >in/z; echo 1 >case.1; touch GO_ON; echo 0 >era.0; echo 1 >era.1;"
    " ln -s era.0 forcing; ln -s forcing chained; ln -s m1 current; mkdir -p deep/2001; echo 1 >deep/2001/a;"
    " echo 'cat in/*' >gather; echo 'all:; cat in/*' >Makefile"
)


@pytest.mark.parametrize(
    ("use", "change", "named", "by_job"),
    [
        ("touch in/own; cat in/*", "echo 2 >in/b", "/in/b", False),
        ("cat in/*", "echo 2 >in/b", "/in/b", True),
        ("n=$(ls m*/done | wc -l)", "mkdir m3; touch m3/done", "/m3", True),
        ("ls in | wc -l", "echo 2 >in/b", "/in/b", False),
        ("ls in | wc -l", "rm in/z", "/in/z", True),
        ("find m2 -type f >list", "touch m2/new.nc", "/m2/new.nc", False),
        ("find in -type f | sort | xargs cat", "echo 2 >in/b", "/in/b", True),
        ("find deep -type f -exec cat {} +", "echo 2 >deep/2001/b", "/deep/2001/b", True),
        ("find deep -type f -exec cat {} +", "mkdir deep/2002; echo 2 >deep/2002/a", "/deep/2002", True),
        ("cat in/${USER:+}*", "echo 2 >in/b", "/in/b", False),
        ("find in -type f | sort >list; xargs cat <list", "echo 2 >in/b", "/in/b", True),
        ("ls in/* >list", "rm in/z", "/in/z", True),
        ('perl -le "print <in/*>"', "echo 2 >in/b", "/in/b", False),
        ('rm -f in/*.tmp; printf "cat in/\\052" >new; sh new', "echo 2 >in/b", "/in/b", False),
        ("rm -f in/*.tmp; make -s", "echo 2 >in/b", "/in/b", False),
        ("cat new/*", "mkdir new; echo 2 >new/b", "/new", True),
        ("test -d new", "mkdir new", "/new", True),
        ("mv in m1", "echo 2 >in/a", "/in/a", True),
        ("mv case.1 old; echo 1 >case.1", "echo 2 >>case.1", "/case.1", True),
        ("mv case.1 m1", "echo 2 >>case.1", "/case.1", False),
        ("sh gather", "echo 2 >in/b", "/in/b", False),
        ("test -e GO_ON", "rm GO_ON", "/GO_ON", False),
        ("test -r GO_ON", "rm GO_ON", "/GO_ON", True),
        ("ls | sort; test -e GO_ON", "rm GO_ON", "/GO_ON", True),
        ("cat $(ls -d for*)", "ln -sfn era.1 forcing", "/forcing", True),
        ("test -s GO_ON", "echo now >GO_ON", "/GO_ON", False),
        ("cat $PWD/chained", "ln -sfn era.1 forcing", "/forcing", False),
        ("cd current", "ln -sfn m2 current", "/current", True),
    ],
)
def test_a_name_changes_before_its_use(jobs, use, change, named, by_job):
    jobs.sh(FILES)
    reader = jobs.submit(f"{GATE}; {use}")
    jobs.await_end(jobs.submit(change)) if by_job else jobs.sh(change)
    state, said = jobs.outcome(jobs.let_end(reader))
    assert state == "FAILED" and named in said, said


IN_DOUBT = ['perl -le "print <in/*>"', "x=$(echo a); cat in/$x*"]


@pytest.mark.parametrize(("use", "change"), [*((use, "echo 2 >in/b") for use in IN_DOUBT), (IN_DOUBT[0], "rm in/z")])
def test_a_listing_that_only_may_have_been_after_an_unordered_jobs_name_passes_with_a_note(jobs, use, change):
    jobs.sh(FILES)
    reader = jobs.submit(f"{GATE}; {use}")
    writer = jobs.await_end(jobs.submit(change))
    state, said = jobs.outcome(jobs.let_end(reader))
    assert state == jobs.outcome(writer)[0] == "COMPLETED" and f"job {writer} made or removed" in said
    assert change.split()[-1].lstrip(">") in said


def test_it_fails_if_that_job_had_ended_before_its_submission(jobs):
    jobs.sh(FILES)
    jobs.await_end(jobs.submit("echo 2 >in/b"))
    state, said = jobs.outcome(jobs.submit(IN_DOUBT[0]))
    assert state == "FAILED" and "/in/b" in said


def test_members_may_each_make_the_folder_that_they_share(jobs):
    script = "[ -d new ] || mkdir new; touch new/$SLURM_JOB_ID"
    first = jobs.submit(f"{GATE}; {script}")
    second = jobs.await_end(jobs.submit(script))
    assert jobs.outcome(jobs.let_end(first)) == jobs.outcome(second) == ("COMPLETED", "")


@pytest.mark.parametrize(
    ("change", "back"), [("chmod -R g+w .", ""), ("find . -exec touch {} +", ""), ("ls m*; touch GO_ON", "GO_ON")]
)
def test_a_new_mode_or_a_sweep_of_times_brings_no_removed_name_back(jobs, change, back):
    jobs.sh(FILES)
    job = jobs.await_end(jobs.submit(change))
    jobs.sh("rm -r GO_ON deep in/z")
    assert jobs.outcome(job) == ("COMPLETED", "")
    assert jobs.sh("ls -d GO_ON deep in/z || true") == back


def test_names_that_a_job_was_not_after_fail_nothing(jobs):
    jobs.sh(f"{FILES}; touch old.log m1/helper.py m1/table.1 core; echo import helper >m1/run.py")
    uses = "ls -lR . in; ls -l in/* old.log; du -s m2; rm -f *.tmp core; cat case.1* forcing; test -e GO_ON"
    reader = jobs.submit(f"{GATE}; {uses}; {sys.executable} -S m1/run.py")
    assert jobs.outcome(jobs.submit("echo 3 | tee in/c case.3 m2/result"))[0] == "COMPLETED"
    jobs.sh("touch notes.txt obs~ next.sh new.log in/b m1/other.py m1/table.2 m2/plot.png; rm old.log core")
    jobs.sh("echo still >GO_ON; ln -sfn ./era.0 forcing")
    assert jobs.outcome(jobs.let_end(reader)) == ("COMPLETED", "")


@pytest.mark.parametrize(("others", "state"), [("08.a y.a 0.a", "COMPLETED"), ("7.b", "FAILED")])
def test_members_tell_their_files_apart_by_an_argument_a_variable_or_their_ids(jobs, others, state):
    jobs.sh("touch m1/7.a m1/x.a")
    uses = "touch m1/$SLURM_JOB_ID.a; cat m1/$1.* m1/$RUN.* m1/$SLURM_JOB_ID.*"
    (jobs.towline.cwd / "member").write_text(f"#!/bin/sh\n{GATE}; {uses}\n")
    reader = jobs.sh("RUN=x sbatch --parsable member 7")
    jobs.await_end(jobs.submit(f"cd m1; touch {others}"))
    assert jobs.outcome(jobs.let_end(reader))[0] == state


@pytest.mark.parametrize("by_job", [False, True])
def test_a_removed_name_that_a_job_passes_on_its_way_to_the_newest_fails_nothing(jobs, by_job):
    jobs.sh(f"{FILES}; echo 1 | tee restart_1.nc restart_2.nc; ln -s ../era.0 m2/1; touch m2/2")
    jobs.sh("mkdir run_1 run_2; touch run_1/state run_2/state")
    newest = "cat $(ls restart_*.nc | tail -n 1)"
    newest += "; cat $(ls m2/* | tail -n 1) $(ls run_*/state | tail -n 1)"
    reader = jobs.submit(f"cat restart_$((0 + 1)).nc; touch used; {GATE}; {newest}")
    jobs.await_file(reader, "used")
    change = "rm -r restart_1.nc m2/1 run_1"
    jobs.await_end(jobs.submit(change)) if by_job else jobs.sh(change)
    assert jobs.outcome(jobs.let_end(reader)) == ("COMPLETED", "")


@pytest.mark.parametrize(
    ("change", "state"), [("sed -i s/old/new/ obs; rm case.1", "COMPLETED"), ("echo new >obs; touch note", "FAILED")]
)
@pytest.mark.parametrize("by_job", [False, True])
def test_an_open_file_shows_only_a_change_in_place(jobs, change, state, by_job):
    jobs.sh(FILES)
    (jobs.towline.cwd / "model.py").write_text(
        "import os\nfile, unread = open('obs', 'rb', 0), open('case.1')\nfile.read()\n"
        f"os.system('touch used; {GATE}')\nfile.seek(0), file.read(), unread.read()"
    )
    reader = jobs.submit(f"{sys.executable} -S model.py")
    jobs.await_file(reader, "used")
    jobs.await_end(jobs.submit(change)) if by_job else jobs.sh(change)
    assert jobs.outcome(jobs.let_end(reader))[0] == state


def test_a_loop_writes_a_new_input_and_submits(jobs):
    script = f"{GATE}; ls | sort; cp case.* $TMPDIR; cat $TMPDIR/case.$N"
    ids = jobs.sh(f"for N in 1 2; do echo $N >case.$N; N=$N sbatch --parsable --wrap '{script}'; done").split()
    assert [jobs.outcome(jobs.let_end(job)) for job in reversed(ids)] == [("COMPLETED", "")] * 2


@pytest.mark.parametrize(
    ("first", "change", "second", "state"),
    [
        ("cat obs", "echo new >obs", "cat obs", "FAILED"),
        ("./tool", "cp /bin/false tool", "./tool", "FAILED"),
        ("exec 3<obs; head -c 1 <&3", "echo new >new; mv new obs", "cat <&3", "COMPLETED"),
    ],
)
def test_a_later_read_counts_if_the_file_was_opened_anew(jobs, first, change, second, state):
    reader = jobs.submit(f"{first}; touch used; {GATE}; {second}")
    jobs.await_file(reader, "used"), jobs.sh(change)
    assert jobs.outcome(jobs.let_end(reader))[0] == state


@pytest.mark.parametrize(
    "start",
    [
        "if [ ! -f $1 ]; then\n touch $1\n echo head >>$1\nfi",
        "touch $1; [ -s $1 ] || echo head >>$1",
    ],
)
def test_a_head_that_follows_a_touch_does_not_come_twice_in_silence(jobs, start):
    (jobs.towline.cwd / "start").write_text(start)
    ids = [jobs.submit(f"{gate}; sh start table; echo $SLURM_JOB_ID >>table") for gate in (GATE, ":")]
    assert jobs.outcome(ids[1]) == ("COMPLETED", "")
    assert "/table and did not find it" in jobs.outcome(jobs.let_end(ids[0]))[1]


def test_a_read_that_goes_on_after_a_restart_is_no_later_one(jobs):
    reader = jobs.submit(f"exec 3<obs; head -c 1 <&3; touch used; {GATE}; cat <&3")
    jobs.await_file(reader, "used"), jobs.sh("rm obs")
    jobs.towline("hold", reader), jobs.towline("release", reader)
    assert jobs.outcome(jobs.let_end(reader)) == ("COMPLETED", "")


def test_python_quotes_a_source_that_has_been_edited_since_it_began(jobs):
    waits = "open('used', 'w')\nwhile not os.path.exists('go'): time.sleep(0.05)\nos.remove('go')"
    (jobs.towline.cwd / "run.py").write_text(f"import os, time, warnings\n{waits}\nwarnings.warn('late')")
    reader = jobs.submit(f"{sys.executable} -S run.py")
    jobs.await_file(reader, "used"), jobs.sh("echo pass >run.py")
    assert jobs.outcome(jobs.let_end(reader)) == ("COMPLETED", "")
    assert "warnings.warn('late')" in jobs.sh(f"cat slurm-{reader}.out")


def test_members_that_list_for_their_own_files_pass(jobs):
    script = (
        f"#!/bin/sh\n{GATE}\n"
        'echo a >m1/${SLURM_ARRAY_TASK_ID}_a.nc; find m1 -name "${SLURM_ARRAY_TASK_ID}_*.nc"\n'
        'find . -name "core.*" -delete; work=$(mktemp -d); cp *.nml $work; cd $work\n'
        "echo a >result_$SLURM_ARRAY_TASK_ID.nc; cp *.nc $SLURM_SUBMIT_DIR/m2\n"
        "cd $SLURM_SUBMIT_DIR; exec >run_$SLURM_ARRAY_TASK_ID.log; ls -lh m1\n"
    )
    (jobs.towline.cwd / "member").write_text(script), (jobs.towline.cwd / "case.nml").touch()
    for member in [jobs.sh(f"sbatch --parsable --array={member} member") for member in (1, 2)]:
        jobs.await_end(jobs.let_end(member))
    assert jobs.sh("sacct -nX -o State").split()[-2:] == ["COMPLETED"] * 2
