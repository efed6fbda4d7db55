"""Random graphs of batch jobs must see, and leave, what they would in one plain directory.

`GRAPH_SEEDS=0:100 scripts/test tests/end_to_end/test_job_graphs.py` tries more of them.
"""

import re
import subprocess

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import TOWLINE, shared_home  # noqa: F401
from tests.support.job_graphs import SHOW, Plain, draw_graph, expected, script_of, seeds, sorted_lines, unraced
from tests.support.lab import wait_until
from towline.client import Client

# The name stands for its `.old`, `.src` and contents too.
STALE_READ = re.compile(
    r"(?:read|found|looked for|did not find) \S+/(d/\w+)\S*"
    r"(?: as it was|(?: and did not find it)?, though job| in vain)"
)
JOB = re.compile(r"\bjob (\d+)")


def set_up(directory, graph, *, races=True):
    """Each job reads every file, or without `races` all that no unordered job changes."""
    Plain.at_start().write_to(directory)
    for number, job in enumerate(graph):
        names = " ".join(f"{path} {path}.old {path}.src {path}/x" for path in unraced(graph, number))
        show = SHOW if races else f"grep -s . {names}\n"
        text = f"#!/bin/sh\n#SBATCH -n 1 -o seen{number}\numask 22\n{show}{script_of(job.changes)}"
        (directory / f"job{number}").write_text(text)


def in_shell(directory, script):
    done = subprocess.run(["sh", "-ec", f"umask 22\n{script}"], cwd=directory, check=True, capture_output=True)
    return sorted_lines(done.stdout.decode().splitlines())


def dependency(job, ids):
    return f"-d afterok:{':'.join(ids[each] for each in job.parents)}" if job.parents else ""


def check_was_raced(graph, ids, reason):
    """The reader must have had a rival for that very file. Others may fail after it, or in its place."""
    read = STALE_READ.search(reason)
    assert read, reason
    reader = JOB.findall(reason[: read.start()])[-1]
    assert read[1] not in unraced(graph, ids.index(reader)), reason


def check_what_each_saw(directory, graph):
    """A job may also have had others that happened to end in time, but then it has had all of their changes."""
    for number, job in enumerate(graph):
        text = (directory / f"seen{number}").read_text()
        had = set(map(int, re.findall(r"d/ran(\d+):", text)))
        assert had >= job.ancestors
        assert sorted_lines(text.splitlines()) == expected(graph, had, number), number
    assert in_shell(directory, SHOW) == expected(graph, range(len(graph)))


@pytest.mark.parametrize("seed", seeds(2))
def test_through_submit_and_fetch(me, seed, monkeypatch):  # noqa: F811
    monkeypatch.setenv("XDG_STATE_HOME", me.env["XDG_STATE_HOME"])
    set_up(me.cwd, graph := draw_graph(seed))
    ids = []
    with Client(me.home) as client:
        for number, job in enumerate(graph):
            for each in job.returns:
                client.replay_changes(*client.wait([ids[each]]), me.cwd)
            in_shell(me.cwd, script_of(job.edits))
            script = me.cwd / f"job{number}"
            script.write_text(script.read_text().replace("-n 1", f"-n 1 {dependency(job, ids)}"))
            ids += me("submit", script.name).stdout.split()
    me("wait", *ids)
    for number, job in enumerate(graph):
        seen = me("cat", ids[number], f"seen{number}").stdout
        assert sorted_lines(seen.splitlines()) == expected(graph, job.ancestors, number), number
    me("fetch", ids[-1], "../last")
    assert in_shell(me.cwd / "../last", SHOW) == expected(graph, {*graph[-1].ancestors, len(graph) - 1})


@pytest.mark.parametrize("seed", seeds(2))
@pytest.mark.parametrize("races", [True, False], ids=["raced", "unraced"])
def test_through_the_stand_ins(me, sh, seed, races):  # noqa: F811
    set_up(me.cwd, graph := draw_graph(seed + 10_000), races=races)
    ids = []
    for number, job in enumerate(graph):
        for each in job.returns:
            wait_until(lambda each=each: not sh(f"squeue -h -j {ids[each]}"), 300)
        in_shell(me.cwd, script_of(job.edits))
        ids.append(sh(f"sbatch --parsable {dependency(job, ids)} job{number}"))
    wait_until(lambda: not sh(f"squeue -h -j {','.join(ids)}"), 300)
    states = sh(f"sacct -n -o State -j {','.join(ids)}").split()
    if not races:
        assert states == ["COMPLETED"] * len(ids), sh("grep ^towline: seen*")
        assert in_shell(me.cwd, SHOW) == expected(graph, range(len(graph)))
        return
    reasons = sh("grep -H ^towline: seen* || true; sed -i /^towline:/d seen*").splitlines()
    assert len(reasons) == len(ids) - states.count("COMPLETED"), reasons
    for reason in reasons:
        check_was_raced(graph, ids, reason)
    check_what_each_saw(me.cwd, graph)


@pytest.mark.parametrize("seed", seeds(2))
@pytest.mark.parametrize("races", [True, False], ids=["raced", "unraced"])
def test_from_inside_a_job_under_run(me, seed, races):  # noqa: F811
    set_up(me.cwd, graph := draw_graph(seed + 20_000, has_user=False), races=races)
    ids = [f"$id{number}" for number in range(len(graph))]
    calls = (f"id{n}=$(sbatch --parsable {dependency(job, ids)} job{n})\n" for n, job in enumerate(graph))
    (me.cwd / "all").write_text("#!/bin/sh\n#SBATCH -n 1\n" + "".join(calls) + f"echo {' '.join(ids)} >aliases\n")
    if not races:
        me("run", "all")
        assert in_shell(me.cwd, SHOW) == expected(graph, range(len(graph)))
        return
    done = subprocess.run([TOWLINE, "run", "all"], cwd=me.cwd, env=me.env, input="", capture_output=True, text=True)
    assert done.returncode == bool(STALE_READ.search(done.stderr)) and " failed" not in done.stderr, done.stderr
    with Client(me.home) as client:
        ids = [client.wait([alias])[0].id for alias in (me.cwd / "aliases").read_text().split()]
    for reason in filter(STALE_READ.search, done.stderr.splitlines()):
        check_was_raced(graph, ids, reason)
    check_what_each_saw(me.cwd, graph)
