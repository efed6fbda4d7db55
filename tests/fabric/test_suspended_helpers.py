"""A process that a rank has forked is no rank, though it has the MPI library mapped."""

import os
import signal
import sys

import pytest

from tests.support.mesh import Mesh, spec_of, until
from towline.pilot.image.suspended import is_suspended_rank
from towline.pilot.process import procfs

SCRIPT = """if 1:
    import os, signal
    from mpi4py import MPI
    if not os.fork(): signal.pause()
    if not (middle := os.fork()):
        os._exit(0) if os.fork() else signal.pause()
    os.waitpid(middle, 0)
    print(os.getpid(), "is the rank", flush=True)
    signal.pause()
"""


@pytest.mark.parametrize("wrapper", [(), ("/bin/sh", "-c", '"$@"; exit $?', "sh")])
async def test_neither_a_child_nor_an_orphan_is_taken_for_a_suspended_rank(tmp_path, wrapper):
    async with Mesh(tmp_path, spec_of(1, *wrapper, sys.executable, "-c", SCRIPT), [("a", [0])]) as mesh:
        await until(lambda: "is the rank" in mesh.printed(0))
        family = mesh.rank_processes[0].families()[0][bool(wrapper) :]
        assert len(family) == 3
        for pid in family:
            os.kill(pid, signal.SIGSTOP)
        await until(lambda: all(procfs.stat(pid).state == b"T" for pid in family))
        found = [mesh.rank_processes[0].known_pid(0, pid) for pid in family if is_suspended_rank(pid)]
        assert found == [int(mesh.printed(0).split()[0])]


async def test_a_tool_that_a_wrapper_started_before_the_rank_is_not_taken_for_it(tmp_path):
    tool = "import mpi4py, signal; mpi4py.rc.initialize = False; import mpi4py.MPI; print(flush=True); signal.pause()"
    words = "/bin/sh", "-c", '"$0" -c "$1" | { read line; exec "$0" -c "$2"; }', sys.executable, tool, SCRIPT
    async with Mesh(tmp_path, spec_of(1, *words), [("a", [0])]) as mesh:
        await until(lambda: "is the rank" in mesh.printed(0))
        family = mesh.rank_processes[0].families()[0][1:]
        for pid in family:
            os.kill(pid, signal.SIGSTOP)
        await until(lambda: all(procfs.stat(pid).state == b"T" for pid in family))
        found = [mesh.rank_processes[0].known_pid(0, pid) for pid in family if is_suspended_rank(pid)]
        assert len(family) == 4 and found == [int(mesh.printed(0).split()[0])]
