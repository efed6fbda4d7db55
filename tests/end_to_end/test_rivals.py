"""A job that used a stale version of a file fails and names it, and jobs without a race complete."""

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until

GATE = "until [ -e go ]; do sleep 0.05; done; rm go"


class Jobs:
    """Of the stand-ins. Only `outcome` polls."""

    def __init__(self, towline, shell):
        self.towline, self.sh = towline, shell
        shell("touch ../go; mkdir m1 m2 ../far; ln -s ../far out; echo old >obs; cp /bin/true tool")

    def submit(self, script):
        return self.sh(f"sbatch --parsable --wrap '{script}; true'")

    def await_file(self, job, name):
        wait_until(lambda: name in self.towline("ls", job).stdout.split(), 300)

    def await_end(self, job):
        wait_until(lambda: '"completed"' in self.towline("status", "--json", job).stdout, 300)
        return job

    def let_end(self, job):
        self.towline("put", job, "../go")
        return self.await_end(job)

    def outcome(self, job):
        wait_until(lambda: not self.sh(f"squeue -h -j {job}"), 300)
        return self.sh(f"sacct -n -o State -j {job}"), self.sh(f"grep ^towline: slurm-{job}.out || true")


@pytest.fixture
def jobs(me, sh):  # noqa: F811
    return Jobs(me, sh)


@pytest.mark.parametrize(
    ("use", "change", "named"),
    [
        ("cat obs", "echo new >obs", "/obs"),
        ("gzip obs", "echo more >>obs", "/obs"),
        ("cat obs", "rm obs", "/obs"),
        ("./tool", "cp /bin/false tool", "/tool"),
        ("cd m2; test -e ../m1/abort", "touch m1/abort", "/m1/abort"),
        ("cat $PWD/out/new", "touch out/new", "/far/new"),
        ("cat obs", "echo old >obs", ""),
        ("cat obs", "touch obs; chmod 600 obs", ""),
        ("test -e m2/abort; test -e abort", "touch m1/abort", ""),
        ("test -e table; echo one >>table", "echo two >>table", ""),
    ],
)
@pytest.mark.parametrize("by_job", [False, True])
def test_a_change_comes_between_the_submission_and_the_use(jobs, use, change, named, by_job):
    reader = jobs.submit(f"{GATE}; {use}")
    writer = jobs.await_end(jobs.submit(change)) if by_job else jobs.sh(change)
    state, said = jobs.outcome(jobs.let_end(reader))
    assert state == ("FAILED" if named else "COMPLETED") and named in said, said
    if by_job:
        assert (f"job {writer} " in said) == bool(named)


def test_a_change_after_the_use_fails_nothing(jobs):
    reader = jobs.submit(f"cat obs; test -e flag; touch used; {GATE}")
    jobs.await_file(reader, "used")
    writer = jobs.submit("echo new >obs; touch flag")
    assert jobs.outcome(writer) == jobs.outcome(jobs.let_end(reader)) == ("COMPLETED", "")


def test_a_read_is_remembered_through_a_restart(jobs):
    reader = jobs.submit(f"{GATE}; cat obs; touch used; {GATE}")
    jobs.sh("echo new >obs")
    jobs.towline("put", reader, "../go")
    jobs.await_file(reader, "used")
    jobs.towline("hold", reader), jobs.towline("release", reader)
    assert "/obs" in jobs.outcome(jobs.let_end(reader))[1]


def test_the_writer_fails_if_the_reader_has_been_reported(jobs):
    reader, writer = jobs.submit(f"{GATE}; cat obs"), jobs.submit(f"echo new >obs; touch wrote; {GATE}")
    jobs.await_file(writer, "wrote")
    assert jobs.outcome(jobs.let_end(reader)) == ("COMPLETED", "")
    state, said = jobs.outcome(jobs.let_end(writer))
    assert state == "FAILED" and f"job {reader}," in said and "/obs" in said


@pytest.mark.parametrize(
    ("script", "second"),
    [
        ("echo $(cat obs)er >obs", "FAILED"),
        ("sed -i s/old/older/ obs", "FAILED"),
        ("[ -e table ] || echo head >>table; echo $SLURM_JOB_ID >>table", "FAILED"),
        ("echo grid >obs; cat obs", "COMPLETED"),
        ("[ -e grid ] || cp obs grid; cat grid", "COMPLETED"),
        ("sed -i s/absent/other/ obs", "COMPLETED"),
    ],
)
def test_two_jobs_make_the_same_change(jobs, script, second):
    ids = [jobs.submit(script) for _ in range(2)]
    assert sorted(jobs.outcome(job)[0] for job in ids) == ["COMPLETED", second]


@pytest.mark.parametrize(
    ("start", "state"),
    [
        ("[ -f log ] || touch log; echo ---- >>log", "COMPLETED"),
        ("[ -f $PWD/log ] || [ -f ./log ] || { sleep 1; touch m1/../log; }; echo ---- >>log", "COMPLETED"),
        ("[ -f log ] || echo head >>log; touch log m1/log", "FAILED"),
    ],
)
def test_equal_first_lines_are_no_head_if_the_file_was_made_by_touch(jobs, start, state):
    second = jobs.submit(f"{GATE}; {start}; echo two >>log")
    assert jobs.outcome(jobs.submit(f"{start}; echo one >>log")) == ("COMPLETED", "")
    assert jobs.outcome(jobs.let_end(second))[0] == state


def test_a_later_leg_misses_a_file_that_was_made_during_the_first(jobs):
    first = jobs.submit(f'{GATE}; sbatch -o second --wrap "[ ! -e STOP ]"')
    jobs.sh("touch STOP")
    assert jobs.outcome(jobs.let_end(first)) == ("COMPLETED", "")
    wait_until(lambda: not jobs.sh(f"squeue -h -j {int(first) + 1}"), 300)  # other tests leave jobs behind
    assert "/STOP in vain" in jobs.sh("cat second")


@pytest.mark.parametrize(("dependency", "status"), [("", 1), ("-d afterok:$ocean", 0)])
def test_run_fails_if_two_jobs_of_a_chain_miss_each_others_flag(me, dependency, status):  # noqa: F811
    (me.cwd / "part").write_text("#!/bin/sh\necho >$1.done; [ ! -e $2.done ] || touch both\n")
    calls = f"ocean=$(sbatch --parsable part ocean ice); sbatch {dependency} part ice ocean"
    (me.cwd / "all").write_text(f"#!/bin/sh\n#SBATCH -n 1\n{calls}\n")
    assert (".done and did not find it" in me("run", "all", status=status).stderr) == bool(status)


@pytest.mark.parametrize(("edit", "left"), [("true", "t.1"), ("sed -i s/b/c/ t", "t t.1")])
def test_a_table_that_polls_have_merged_gives_way_to_a_job_that_had_its_rows(jobs, edit, left):
    jobs.sh("echo head >t")
    first, second = jobs.submit(f"{GATE}; echo a >>t"), jobs.await_end(jobs.submit("echo b >>t"))
    follower = jobs.sh(f"sbatch --parsable -d afterok:{first}:{second} --wrap 'mv t t.1; touch moved; {GATE}'")
    jobs.let_end(first)
    jobs.await_file(follower, "moved")
    assert jobs.outcome(first) == jobs.outcome(second) == ("COMPLETED", "")
    jobs.sh(edit)
    jobs.outcome(jobs.let_end(follower))
    assert jobs.sh("echo t t.* | xargs ls 2>/dev/null | xargs") == left
    assert jobs.sh("xargs <t.1") == "head b a"
