"""A name in /dev/shm or a System V key on a real node belongs to one job and one cell."""

import ctypes
import secrets
import sys
from pathlib import Path

import pytest

from tests.support.mesh import until
from tests.support.rig import Rig
from towline.protocol.jobs import Cells
from towline.protocol.orders import Exited

libc = ctypes.CDLL(None)
ONE_CELL, TWO_CELLS = (Cells(most_ranks=[ranks], are_whole=True) for ranks in (2, 1))
CREATE, EXCLUSIVE = 0o1600, 0o2000


@pytest.fixture
def key():
    yield (key := 1 + secrets.randbelow(1 << 30))
    libc.shmctl(libc.shmget(key, 0, 0), 0, None)
    libc.semctl(libc.semget(key, 0, 0), 0, 0)


def getting(function, key, flags=CREATE):
    return f"{sys.executable} -c 'import ctypes; ctypes.CDLL(None).{function}({key}, 1, {flags})'"


async def failure_of(rig, nodes, script, cells=ONE_CELL, job="2", ranks=2):
    spec = await rig.spec(ranks, "sh", "-c", script, cells=cells)
    return (await rig.launch(spec, nodes, job=job).report(Exited)).failure


@pytest.mark.parametrize(
    ("first", "second", "fails"),
    [
        ("echo 1 >NAME", "[ -e NAME ]", True),
        ("echo 1 >NAME", "echo 2 >NAME", True),
        ("echo 1 >NAME", "cat NAME*", True),
        ("echo 1 >NAME", "ls -l NAME*", False),
        ("echo 1 >NAME; rm NAME", "echo 2 >NAME; cat NAME", False),
        ("SEGMENT", "SEGMENT", True),
    ],
)
async def test_a_job_fails_if_it_uses_what_another_has_made_and_the_other_goes_on(tmp_path, key, first, second, fails):
    def filled(script):
        return script.replace("NAME", f"/dev/shm/names-{key}").replace("SEGMENT", getting("shmget", key))

    (gate := tmp_path / "gate").mkdir()
    waiting = f"{filled(first)}; touch {gate}/made; until [ -e {gate}/go ]; do sleep 0.05; done"
    checking = filled("; [ $(cat NAME) = 1 ]") if first.endswith(">NAME") else ""
    async with Rig(tmp_path) as rig:
        nodes, env = await rig.add_nodes("a"), {"TOWLINE_WRITABLE": str(gate)}
        maker = rig.launch(await rig.spec(1, "sh", "-c", waiting + checking, env=env, cells=TWO_CELLS), nodes)
        await until((gate / "made").exists)
        failure = await failure_of(rig, nodes, filled(second), TWO_CELLS, ranks=1)
        assert "another job, 1," in failure if fails else failure is None
        (gate / "go").touch()
        assert (await maker.report(Exited)).failure is None


@pytest.mark.parametrize(("function", "flags"), [("shmget", CREATE), ("semget", CREATE | EXCLUSIVE)])
async def test_two_cells_on_one_node_never_share_a_key_that_the_job_has_made(tmp_path, key, function, flags):
    async with Rig(tmp_path) as rig:
        failure = await failure_of(rig, await rig.add_nodes("a"), getting(function, key, flags), TWO_CELLS)
        assert "rank-0 and rank-1 are on one node" in failure and f"{key:#x}" in failure


async def test_one_cell_shares_its_key_and_all_share_what_a_person_has_made(tmp_path, key):
    (table := Path(f"/dev/shm/names-{key}")).write_text("1")
    try:
        async with Rig(tmp_path) as rig:
            nodes = await rig.add_nodes("a")
            assert await failure_of(rig, nodes, getting("shmget", key), job="1") is None
            libc.semget(key, 1, CREATE)
            assert await failure_of(rig, nodes, f"cat {table} && {getting('semget', key)}", TWO_CELLS) is None
    finally:
        table.unlink()
