"""Cuts and restores as the lead runs them, with what must roll back: output and steps."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

import msgspec
import pytest

from tests.support.rig import Rig
from tests.support.scheduling import Bench, only, site
from towline.net.channel import Channel
from towline.net.credentials import issue
from towline.net.network import Network
from towline.protocol.base import Refusal
from towline.protocol.causes import NodeSilent
from towline.protocol.identity import Identity
from towline.protocol.orders import Broken, CutStored, Exited, Stalled, Started, TakeCut, Unpark
from towline.protocol.snapshot import Follow, Printed
from towline.scheduler import events
from towline.scheduler.instructions import CutJob

WITH_THREAD = "import threading, time; threading.Thread(target=time.sleep, args=[600], daemon=True).start()"
COUNT = "for i in $(seq 60); do echo $PMI_RANK $i; echo $i >> log.$PMI_RANK; sleep 0.05; done"


def wait_for(gate):
    return f"until [ -e {gate} ]; do sleep 0.05; done"


def counted(*ranks):
    return "".join(f"{rank} {i}\n" for rank in ranks for i in range(1, 61))


async def follow(rig, run, seen, user="ada"):
    issue(rig.home, Identity("user", user))
    network = Network(rig.home, Identity("user", user))
    channel = Channel(await network.dial(run.launch.nodes[0].endpoint))
    try:
        return await channel.call(Follow(incarnation=run.incarnation, seen=seen), list[Printed])
    finally:
        channel.close()


async def test_output_rolls_back_and_follows_a_rank_to_another_node(two_sites):
    rig = two_sites
    a, b = await rig.add_nodes("a", "b")
    spec = await rig.spec(3, "sh", "-c", COUNT)
    run = rig.launch(spec, [a, b])
    await run.report(Started)
    await follow(rig, run, {})
    checkpoint = await run.cut()
    await asyncio.sleep(0.3)
    await run.stop()

    run = rig.launch(spec, [b], checkpoint)
    exited = await run.report(Exited)
    assert await rig.printed(exited) == counted(0, 1, 2)
    assert (await rig.fetch(exited) / "log.2").read_text().split() == [str(i) for i in range(1, 61)]
    live = b""
    while len(live) < len(counted(2)):
        printed = await follow(rig, run, {2: (len(live), 0)})
        live += b"".join(piece.data for piece in printed if piece.rank == 2)
    assert live.decode() == counted(2)
    with pytest.raises(Refusal):
        await follow(rig, run, {}, user="bea")


async def test_steps_are_neither_dropped_nor_repeated(rig, tmp_path):
    def step(name):
        return f"echo {name} >> steps; echo {name}; {wait_for(tmp_path / name)}; echo {name} done >> steps"

    nodes, ranks = await rig.add_nodes("a", "a"), f"echo rank; {wait_for(tmp_path / 'ranks')}"
    spec = await rig.spec(2, "sh", "-c", ranks, before=step("before"), after=step("after"))
    checkpoint = None
    for rank, gate in (-1, "before"), (0, "ranks"), (2, "after"):
        run = rig.launch(spec, nodes, checkpoint)
        await run.report(Started)
        seen = {}
        while rank not in seen:
            seen |= {piece.rank: (1000, 1000) for piece in await follow(rig, run, seen)}
        checkpoint = await run.cut(stay_parked=True)
        await run.stop()
        nodes.reverse()
        (tmp_path / gate).touch()
    exited = await rig.launch(spec, nodes, checkpoint).report(Exited)
    assert await rig.printed(exited) == "before\nrank\nrank\nafter\n"
    assert (await rig.fetch(exited) / "steps").read_text() == "before\nbefore done\nafter\nafter done\n"


async def test_parked_ranks_wait_for_unpark(rig, tmp_path):
    run = rig.launch(await rig.spec(2, "sh", "-c", wait_for(tmp_path / "gate")), await rig.add_nodes("a", "a"))
    await run.report(Started)
    await run.cut(stay_parked=True)
    (tmp_path / "gate").touch()
    await asyncio.sleep(2)
    assert not run.reports(Exited)
    run.nodes[0].order(Unpark(incarnation=run.incarnation, cut=1))
    assert (await run.report(Exited)).failure is None


async def test_the_lead_outlasts_its_gateways(two_sites):
    rig = two_sites
    run = rig.launch(await rig.spec(2, "sleep", "600"), await rig.add_nodes("a", "b"))
    await run.report(Started)
    rig.kill_daemons("gateway-b-0", "gateway-b-1")
    cutting = asyncio.create_task(run.cut())
    await run.report(Stalled, lambda report: isinstance(report.cause, NodeSilent) and report.cause.node.site == "b")
    rig.start_daemons("gateway-b-1")
    assert (await cutting).sites == ["a", "b"]
    await run.report(Stalled, lambda report: report.cause is None)


async def test_a_job_that_cannot_be_cut_learns_so_unasked(rig):
    script = "import socket, time; kept = socket.socket(); time.sleep(600)"
    run = rig.launch(await rig.spec(1, sys.executable, "-c", script), await rig.add_nodes("a"))
    await rig.until(lambda: run.reports(Exited), patience_s=180)
    failure = (await run.report(Exited)).failure
    assert "cannot be checkpointed" in failure and "socket" in failure and "--checkpoint files" in failure


async def test_a_launch_that_cannot_reach_a_node_says_so(two_sites):
    rig = two_sites
    spec, nodes = await rig.spec(2, "true"), await rig.add_nodes("a", "b")
    rig.kill_daemons("gateway-b-0", "gateway-b-1")
    run = rig.launch(spec, nodes)
    await run.report(Stalled, lambda report: isinstance(report.cause, NodeSilent) and report.cause.node.site == "b")
    assert not run.reports(Started)


async def test_a_reader_of_live_output_cannot_break_a_job_whose_store_is_away(rig):
    nodes, spec = await rig.add_nodes("a"), await rig.spec(1, "sh", "-c", "printf %2000s early; sleep 600")
    run = rig.launch(spec, nodes)
    await run.report(Started)
    await follow(rig, run, {})
    checkpoint = await run.cut()
    await run.stop()
    run = rig.launch(spec, nodes, checkpoint)
    await run.report(Started)
    rig.kill_daemons("store-a-0")
    assert await follow(rig, run, {}) == []
    rig.start_daemons("store-a-0")
    while not (printed := await follow(rig, run, {})):
        assert not run.reports(Broken)
    assert printed[0].data == b"early".rjust(2000)


@pytest.mark.parametrize("final", [False, True])
async def test_nothing_later_needs_a_store_server_that_died_after_a_cut(tmp_path, final):
    script = (
        "head -c 60000000 /dev/urandom > data; seq 2000000; cksum data > sum; touch $0/ready; "
        "until [ -e $0/go ]; do sleep 0.1; done; cksum data | cmp - sum"
    )
    (gates := tmp_path / "gates").mkdir()
    async with Rig(tmp_path, stores=2) as rig:
        nodes = await rig.add_nodes("a")
        spec = await rig.spec(1, "sh", "-c", script, str(gates), env={"TOWLINE_WRITABLE": str(gates)})
        run = rig.launch(spec, nodes)
        while not (gates / "ready").exists():
            await asyncio.sleep(0.05)
        await run.cut()
        rig.kill_daemons("store-a-1")
        if not final:
            checkpoint = await run.cut(whole=True)
            await run.stop()
            run = rig.launch(spec, nodes, checkpoint)
        (gates / "go").touch()
        exited = await run.report(Exited)
        assert exited.failure is None
        assert (await rig.fetch(exited) / "data").stat().st_size == 60_000_000
        assert (await rig.printed(exited)).split() == list(map(str, range(1, 2_000_001)))


async def test_a_move_with_a_head_start_writes_only_what_has_changed_since(two_sites, tmp_path):
    a, b = await two_sites.add_nodes("a", "b")
    script = f"""if True:
        import hashlib, os, time
        digest = hashlib.md5(state := os.urandom(40 << 20)).digest()
        open("{tmp_path}/ready", "w").close()
        while not os.path.exists("{tmp_path}/go"):
            time.sleep(0.05)
        print(hashlib.md5(state).digest() == digest)
    """
    spec = await two_sites.spec(1, sys.executable, "-c", script, env={"TOWLINE_WRITABLE": str(tmp_path)})
    run = two_sites.launch(spec, [a])
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await run.cut(stay_parked=True, copy_to=["a", "b"], head_start_s=4.0)
    (stored,) = run.reports(CutStored)
    assert stored.written_bytes < 20 << 20 < 40 << 20 < stored.size_bytes
    await run.stop()
    (tmp_path / "go").touch()
    assert await two_sites.printed(await two_sites.launch(spec, [b], checkpoint).report(Exited)) == "True\n"


async def wipe_store(rig):
    rig.kill_daemons("store-a-0")
    shutil.rmtree(rig.home.path / "sites/a/store-0")
    rig.start_daemons("store-a-0")
    await rig.spec(1, "true")  # waits for the server, and gives it the empty inputs again


async def started_with_data(rig, gates, step, **options):
    script = "head -c 9000000 /dev/urandom > data; seq 400000; touch $0/ready; "
    script += f"until [ -e $0/go ]; do {step}; sleep 0.1; done"
    spec = await rig.spec(1, "sh", "-c", script, str(gates), env={"TOWLINE_WRITABLE": str(gates)}, **options)
    run = rig.launch(spec, await rig.add_nodes("a"))
    while not (gates / "ready").exists():
        await asyncio.sleep(0.05)
    return run


async def damage_store(rig):
    for file in (rig.home.path / "sites/a/store-0/chunks").rglob("*"):
        if file.is_file() and (before := file.stat()).st_size > 1 << 20:
            with file.open("r+b") as opened:
                for offset in range(1 << 19, before.st_size - (1 << 19), 1 << 19):
                    os.pwrite(opened.fileno(), b"rot", offset)
            os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("fault", [wipe_store, damage_store])
async def test_the_output_does_not_build_on_a_cut_that_the_store_has_lost(rig, tmp_path, fault):
    (gates := tmp_path / "gates").mkdir()
    run = await started_with_data(rig, gates, ":")
    await run.cut()
    await fault(rig)
    (gates / "go").touch()
    exited = await run.report(Exited)
    assert (await rig.fetch(exited) / "data").stat().st_size == 9_000_000
    assert (await rig.printed(exited)).split() == list(map(str, range(1, 400_001)))


async def test_a_move_reports_its_cut_without_waiting_for_the_store_to_read_what_it_reuses(rig, tmp_path):
    """Even with time to spare, since the pilot may be killed at any moment."""
    bench = Bench(a=site(), b=site())
    bench.tell(bench.running("a", "1"))
    bench.submit("1", 1, state_bytes=9_000_000)
    bench.tell(events.JobStarted(job="1"))
    [order] = only(CutJob, bench.tell(bench.running("a", "1", ends_in_s=120, warned=True)))
    options = {name: value for name, value in msgspec.structs.asdict(order).items() if hasattr(TakeCut, name)}

    def read_bytes():
        [store] = [process for name, process in rig.daemons.items() if "store" in name]
        return int(Path(f"/proc/{store.pid}/io").read_text().split()[1])

    (gates := tmp_path / "gates").mkdir()
    await (run := await started_with_data(rig, gates, ":")).cut()
    before_bytes = read_bytes()
    await run.cut(**options | {"copy_to": [], "head_start_s": 0.0})
    assert order.stay_parked and read_bytes() - before_bytes < 4_000_000


@pytest.mark.parametrize("how", [{"stay_parked": True, "copy_to": ["a"]}, {}], ids=["move", "staying"])
@pytest.mark.parametrize("is_wiped", [False, True])
async def test_a_cut_does_not_build_on_one_that_is_out_of_reach(tmp_path, is_wiped, how):
    (gates := tmp_path / "gates").mkdir()
    async with Rig(tmp_path, stores=2) as rig:
        run = await started_with_data(rig, gates, ":")
        await run.cut()
        stores = (rig.home.path / "sites/a").glob("store-?")
        fuller = max(stores, key=lambda path: sum(file.stat().st_size for file in path.rglob("chunks/**/*")))
        rig.kill_daemons(name := f"store-a-{fuller.name[-1]}")
        if is_wiped:
            shutil.rmtree(fuller)
            rig.start_daemons(name)
        fate = "(has lost|cannot reach)" if is_wiped else "cannot reach"  # the wiped server may still be starting
        if not how:  # ranks that are parked are saved again at once
            with pytest.raises(AssertionError, match=f"{fate} a part of an earlier cut"):
                await run.cut()
        assert (await rig.fetch(await run.cut(**how)) / "data").stat().st_size == 9_000_000


async def test_parked_ranks_can_be_cut_again_and_then_go_on_or_move(rig, tmp_path):
    script = f"""if True:
        import os, socket
        one, other = socket.socketpair()
        steps = os.open("{tmp_path}/steps", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        while not os.path.exists("{tmp_path}/go"):
            one.send(b"x")
            os.write(steps, other.recv(1))
        print("done")
    """
    spec = await rig.spec(1, sys.executable, "-c", script, env={"TOWLINE_WRITABLE": str(tmp_path)})
    run, steps = rig.launch(spec, nodes := await rig.add_nodes("a")), tmp_path / "steps"
    while not (steps.exists() and steps.stat().st_size):
        await asyncio.sleep(0.05)
    await run.cut(stay_parked=True)
    await run.cut(stay_parked=True, whole=True)
    checkpoint, done = await run.cut(stay_parked=True), steps.stat().st_size
    run.nodes[0].order(Unpark(incarnation=run.incarnation, cut=3))
    while steps.stat().st_size == done:
        await asyncio.sleep(0.05)
    await run.stop()
    (tmp_path / "go").touch()
    assert await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited)) == "done\n"
