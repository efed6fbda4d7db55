"""The jobs of a node share its proxy's descriptors, under the least limit that the manual allows."""

import asyncio
import contextlib
import random

import pytest

from tests.pilot.test_descriptors_at_random import until_there
from tests.pilot.test_tcp import START, obstacle_of, output_of
from tests.support.patience import patiently
from towline.pilot.accounts import descriptors
from towline.pilot.accounts.descriptors import JobDescriptors, NodeDescriptors, Use
from towline.protocol.jobs import Cells
from towline.protocol.orders import Broken, Exited, Started

LEAST = ["prlimit", "--nofile=1024:1024"]
PAUSE = """
open(f"{os.environ['OUTSIDE']}/paused-{rank}", "w").close(), wait_for(f"{os.environ['OUTSIDE']}/go")
"""
# Each of four ranks has COUNT connections to, and as many from, the rank that is two further on.
MESH = f"""
tell(f"port{{rank}}", (server := socket.create_server(("127.0.0.1", 0), backlog=999)).getsockname()[1])
address, out, taken = ("127.0.0.1", hear(f"port{{(rank + 2) % 4}}")), [], []
for number in range(int(os.environ["COUNT"])):
    out.append(socket.create_connection(address)), taken.append(server.accept()[0]), out[-1].send(b"%4d" % number)
{PAUSE}
print([int(each.recv(4)) for each in taken] == list(range(len(out))))
"""
MAPPINGS = f"import mmap\nviews = [mmap.mmap(-1, 4096) for _ in range(int(os.environ['COUNT']))]{PAUSE}"
CHILDREN = f"children = [os.posix_spawnp('sleep', ['sleep', '999'], os.environ) for _ in range(450)]{PAUSE}"


async def start(rig, nodes, job, code, count, ranks=4, cell=1):
    (outside := rig.path / f"outside-{job}").mkdir()
    env = {"COUNT": str(count), "OUTSIDE": str(outside), "TOWLINE_WRITABLE": str(outside)}
    cells = Cells(most_ranks=[cell], are_whole=True)
    run = rig.launch(
        await rig.spec(ranks, "/usr/bin/python3", "-SBc", START + code, cells=cells, env=env), nodes, None, job
    )
    run.until_paused = lambda: patiently(until_there(run, outside, "paused-*", ranks), 120)
    run.go_on = (outside / "go").touch
    return run


@pytest.mark.parametrize(("cell", "count", "node_count"), [(4, 150, 1), (1, 90, 2)])
async def test_as_many_connections_as_a_cut_allows_are_restored_on_one_node_or_two(rig, cell, count, node_count):
    nodes = await rig.add_nodes("a", "a", wrapper=LEAST)
    await (run := await start(rig, nodes[:1], "1", MESH, count, cell=cell)).until_paused()
    checkpoint = await run.cut()
    await run.stop()
    run.go_on()
    assert await output_of(rig, rig.launch(run.launch.spec, nodes[:node_count], checkpoint)) == ["True"] * 4


@pytest.mark.parametrize(
    ("code", "count", "ranks", "words"),
    [
        (MESH, 150, 4, "1200 for its TCP connections"),
        (MAPPINGS, 300, 4, "1200 for its shared memory"),
        (CHILDREN, 0, 2, "further processes"),
    ],
    ids=["connections", "mappings", "processes"],
)
async def test_a_cut_that_the_limit_would_keep_from_being_restored_is_refused(rig, code, count, ranks, words):
    run = await start(rig, await rig.add_nodes("a", wrapper=LEAST), "1", code, count, ranks)
    await run.until_paused()
    assert words in (obstacle := await obstacle_of(run)) and "`ulimit -n` of 1024" in obstacle


async def test_a_job_with_too_many_connections_for_any_node_fails_and_says_so(rig):
    run = await start(rig, await rig.add_nodes("a", "a", wrapper=LEAST), "1", MESH, 300)
    failure = (await run.report(Exited)).failure
    assert all(words in failure for words in ("TCP connections", "`ulimit -n` of 1024", "TOWLINE_REAL_TCP"))


async def test_a_job_with_too_many_connections_is_stopped_before_its_neighbour_suffers(rig):
    nodes = await rig.add_nodes("a", "a", wrapper=LEAST)
    await (neighbour := await start(rig, nodes, "1", MESH, 10)).until_paused()
    assert "TCP connections" in str((await (await start(rig, nodes, "2", MESH, 300)).report(Broken)).cause)
    await neighbour.cut()
    neighbour.go_on()
    assert await output_of(rig, neighbour) == ["True"] * 4 and not neighbour.reports(Broken)


async def test_a_job_above_its_share_makes_way_for_one_within_its_own(rig):
    nodes = await rig.add_nodes("a", "a", wrapper=LEAST)
    await (greedy := await start(rig, nodes, "1", MESH, 180)).until_paused()
    await (modest := await start(rig, nodes, "2", MESH, 50)).report(Started)
    assert "TCP connections" in str((await greedy.report(Broken)).cause)
    await greedy.stop()
    modest.go_on()
    assert await output_of(rig, modest) == ["True"] * 4 and not modest.reports(Broken)


@pytest.mark.parametrize("seed", range(20))
async def test_random_draws_stay_within_the_limit_and_stop_no_job_within_its_share(monkeypatch, seed):
    monkeypatch.setattr(descriptors, "_limit", lambda: 1024)
    monkeypatch.setattr(descriptors, "_WAIT_S", 0)
    chance, node = random.Random(seed), NodeDescriptors(4)

    async def job(most):
        task = asyncio.current_task()
        entry = JobDescriptors(node, stop=lambda reason, is_hopeless: task.cancel())
        entry.give_back_buffers = lambda: entry.note(Use.BUFFERS, 0)
        with node.hosting(entry), contextlib.suppress(asyncio.CancelledError):
            await entry.draw_for_ranks()
            for _ in range(50):
                use = chance.choice([Use.CONNECTIONS, Use.FILES, Use.BUFFERS])
                count = chance.randint(0, most // 2)
                if use is Use.BUFFERS:
                    entry.take_spare(use, 10 * count)
                elif use is Use.FILES:
                    entry.draw_for_cut(use, count)
                else:
                    await entry.draw(use, count.__int__)
                assert node.free >= 0
                await asyncio.sleep(0)
            return True

    mosts = [180, *(chance.choice([180, 700, 2000]) for _ in range(3))]
    have_ended = await patiently(asyncio.gather(*map(job, mosts)), 60)
    assert all(has_ended for has_ended, most in zip(have_ended, mosts, strict=True) if most == 180)
