"""Real ranks on libfabric's providers, through cuts, moves and the faults of a provider."""

import asyncio
import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from tests.network import campaign
from tests.network.campaign import until_carried
from tests.network.stale_sender import RECEIVED, send_as_rank_0
from tests.support.memory_store import MemoryStore
from tests.support.mesh import PATIENCE_S, Mesh, spec_of, until
from towline.pilot.contracts import CannotCut
from towline.pilot.fabric.network import watch
from towline.pilot.fabric.network.rank_file import RankFile
from towline.pilot.node.watch.memory_use import use_above
from towline.pilot.node.watch.progress import ProgressWatch
from towline.pilot.process import procfs
from towline.protocol.intervals import Intervals

pytestmark = pytest.mark.usefixtures("on_loopback")
PROVIDERS = ["shm", "tcp;ofi_rxm"]
APART = [("a", [0]), ("a", [1])]


@pytest.fixture
def quick_looks(monkeypatch):
    monkeypatch.setattr(vars(Intervals)["network_look_s"], "_most_s", 0.1)


@pytest.fixture
def on_shm(tmp_path, programs, stop):
    def start(name, *arguments, saved=None, store=None, network="shm"):
        spec = spec_of(2, programs / name, *arguments, env=stop)
        return Mesh(tmp_path, spec, APART, store or MemoryStore(), saved, network=network)

    return start


@pytest.mark.parametrize("seed", range(len(campaign.COMMANDS)))
async def test_a_short_campaign(tmp_path, programs, seed):
    counts = await campaign.run(tmp_path, programs, 10, seed)
    assert counts["cuts"] == 10 > counts["cuts on tcp"]


@pytest.mark.parametrize("network", PROVIDERS)
async def test_what_a_cut_has_drained_arrives_once_here_and_once_after_a_move(on_shm, network, monkeypatch):
    store, drained, read = MemoryStore(), [], RankFile.read_drained
    monkeypatch.setattr(RankFile, "read_drained", lambda self: drained.append(read(self)) or drained[-1])
    async with on_shm("chatter", store=store, network=network) as mesh:
        while sum(map(len, drained[-2:])) < 100_000:
            await until_carried(mesh)
            saved = await mesh.cut()
        await mesh.rounds(2)
        await mesh.finish()
    async with on_shm("chatter", store=store, saved=saved, network="tcp") as mesh:
        await mesh.finish()


@pytest.mark.parametrize("network", PROVIDERS)
async def test_a_stale_senders_packets_are_never_delivered(on_shm, network):
    async with on_shm("chatter", network=network) as mesh:
        await send_as_rank_0(mesh, secret_off_by=0, epoch_off_by=1)
        await send_as_rank_0(mesh, secret_off_by=1, epoch_off_by=0)
        await mesh.rounds(10)
        link = mesh.network_files()[1].links[0]
        assert link.confirmed < RECEIVED
        await send_as_rank_0(mesh, secret_off_by=0, epoch_off_by=0)  # which shows that the others did arrive
        await until(lambda: link.confirmed == RECEIVED)


@pytest.mark.parametrize("network", PROVIDERS)
@pytest.mark.parametrize("case", ["threads", "silent_sender"])
async def test_a_program_need_not_call_mpi_from_one_thread_or_often(on_shm, case, network):
    async with on_shm("unruly", case, network=network) as mesh:
        await until_carried(mesh)
        await mesh.rounds(5)
        await mesh.cut()
        await mesh.finish()


@pytest.mark.parametrize("network", PROVIDERS)
async def test_data_for_a_posted_receive_take_no_memory_of_their_own(on_shm, network):
    async with on_shm("unruly", "posts_early", network=network) as mesh:
        await until_carried(mesh)
        await mesh.finish()


async def test_the_thread_that_polls_keeps_no_copy_of_thread_local_arrays(on_shm, stop, tmp_path):
    source = Path(__file__).parents[1] / "fabric/programs/chatter.c"
    (array := tmp_path / "array.c").write_text("__thread char array[200 << 20];")
    subprocess.run(["mpicc.mpich", "-w", "-D_GNU_SOURCE", source, array, "-o", tmp_path / "large"], check=True)
    async with on_shm(tmp_path / "large") as mesh:
        await until_carried(mesh)
        pid = mesh.rank_processes[0].pids()[0]
        await until(lambda: int(procfs.table(pid, "status")[b"RssAnon"].split()[0]) < 300 << 10)
        await mesh.finish()


async def test_packets_that_come_twice_or_out_of_order_are_put_right(on_shm, fault):
    fault.write_text("shuffle")
    async with on_shm("chatter") as mesh:
        for _ in range(5):
            await until_carried(mesh)
            await mesh.rounds(10)
            await mesh.cut()
        await mesh.finish()


async def test_nothing_of_a_provider_reaches_the_program_its_image_or_its_memory_limit(on_shm, fault):
    fault.write_text("liberties")
    async with on_shm("unruly", "signals", store=(store := MemoryStore())) as mesh:
        await until_carried(mesh)
        saved, pid = await mesh.cut(), mesh.rank_processes[0].pids()[0]
        assert 0 < await use_above(1, [pid], mesh.contexts[0]) < 64 << 20
        assert min(set(descriptors_for("/dev/null", pid)) - {0, 1, 2}) >= 900  # the provider's is open, but hidden
        assert b"device state 42" in memory_of(pid)
    async with on_shm("unruly", "signals", store=store, saved=saved, network="tcp") as mesh:
        await mesh.rounds(2)
        assert b"device state 42" not in memory_of(mesh.rank_processes[0].pids()[0])
        await mesh.finish()


def descriptors_for(path, pid):
    for fd in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):  # it has been closed meanwhile
            if os.readlink(f"/proc/{pid}/fd/{fd}") == path:
                yield int(fd)


def memory_of(pid):
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "rb") as memory:
        spans = [[int(edge, 16) for edge in line.split()[0].split("-")] for line in maps if " rw-p " in line]
        return b"".join(os.pread(memory.fileno(), end - start, start) for start, end in spans)


@pytest.mark.parametrize(("kind", "why"), [("lose", "its check"), ("lose large", "its check"), ("refuse", "fi_fabric")])
async def test_a_pair_that_fails_its_check_stays_on_tcp(on_shm, fault, quick_looks, kind, why):
    fault.write_text(kind)
    async with on_shm("chatter") as mesh:
        await until(lambda: mesh.check_health() or mesh.notes)
        await mesh.cut()
        await mesh.finish()
        assert why in mesh.notes[0] and not mesh.provider_bytes()


@pytest.mark.parametrize(
    ("kind", "why"), [("lose", "gets nothing"), ("crash", "crashed"), ("abort", "crashed"), ("hang", "does not return")]
)
async def test_a_provider_that_fails_later_is_blamed_and_no_cut_counts(on_shm, fault, quick_looks, kind, why):
    async with on_shm("chatter") as mesh:
        await until_carried(mesh)
        fault.write_text(kind)
        await until(lambda: mesh.troubles)
        assert "the provider shm has failed" in mesh.troubles[0] and why in mesh.troubles[0]
        assert all(each.pids() for each in mesh.rank_processes)
        if kind == "lose":
            with pytest.raises(CannotCut, match="did not drain"):
                await mesh._cut_once(give_up=False)


async def test_a_peer_that_is_stopped_or_crashes_is_not_the_providers_fault(on_shm, quick_looks, stop, monkeypatch):
    looks, look = [], watch.Watch.look
    monkeypatch.setattr(watch.Watch, "look", lambda self: looks.append(self) or look(self))

    async def many_looks():
        enough = len(looks) + 2 * 2 * watch.LOOKS_IN_VAIN
        await until(lambda: len(looks) > enough)

    async with on_shm("unruly", "crashes", network="tcp;ofi_rxm") as mesh:
        await until_carried(mesh)
        os.kill(pid := mesh.rank_processes[1].pids()[1], signal.SIGSTOP)
        await many_looks()
        os.kill(pid, signal.SIGCONT)
        await mesh.rounds(2)
        open(stop["STOP"], "w").close()
        assert await mesh.status(1) == -signal.SIGSEGV
        await many_looks()
        assert not mesh.troubles


@pytest.mark.parametrize("network", PROVIDERS * 2)
async def test_a_rank_ends_although_its_peer_has_left_mpi_without_confirming(tmp_path, programs, stop, network):
    """Ranks leave MPI_Finalize at different times, so in most runs a question finds nobody."""
    layout = [("a", [rank]) for rank in range(4)]
    async with Mesh(tmp_path, spec_of(4, programs / "unruly", "lingers", env=stop), layout, network=network) as mesh:
        await until_carried(mesh)
        await mesh.finish()
        assert not list(mesh.network_dir.path.glob("*/*"))


async def test_a_rank_may_become_another_program_and_be_cut_as_that(on_shm, stop, tmp_path):
    async with on_shm("unruly", "executes") as mesh:
        await until_carried(mesh)
        (tmp_path / "stop").touch()
        await until(lambda: "executed" in mesh.printed(0))
        await mesh._cut_once(give_up=True)
        await mesh.cut()
        (tmp_path / "work/leave").touch()
        await mesh.finish()


async def test_a_port_opens_in_a_rank_from_which_the_processor_is_hidden(on_shm, stop):
    stop["TOWLINE_CPUID_MASK"] = "0,20,"
    async with on_shm("unruly", "signals") as mesh:
        await until_carried(mesh)
        await mesh.cut()
        await mesh.finish()


async def test_a_rank_that_works_on_after_its_peers_have_ended_can_be_cut(on_shm, tmp_path):
    async with on_shm("unruly", "outlives") as mesh:
        await until_carried(mesh)
        (tmp_path / "stop").touch()
        assert await mesh.status(1) == 0
        link = mesh.network_files()[1].links[0]
        link.confirmed, link.unneeded = link.sent - 1, link.sent  # as whenever rank 0 is the first to leave MPI
        await mesh._cut_once(give_up=True)
        await mesh.cut()
        (tmp_path / "work/leave").touch()
        await mesh.finish()


async def test_a_cut_does_not_wait_for_the_confirmations_of_a_rank_that_has_died(on_shm):
    async with on_shm("chatter", network="tcp;ofi_rxm") as mesh:
        await until_carried(mesh)
        os.kill(mesh.rank_processes[1].pids()[1], signal.SIGKILL)
        await mesh.status(1)
        mesh.network_files()[1].links[0].sent += 1  # as in most runs anyway
        with pytest.raises(CannotCut, match="rank 1 has ended"):
            await mesh._cut_once(give_up=True)


@pytest.mark.parametrize("case", ["sets_group", "probes_descriptors", "jumps", "workers", "ignores_faults"])
async def test_a_program_may_change_its_process_under_the_provider(on_shm, case):
    async with on_shm("unruly", case, store=(store := MemoryStore()), network="tcp;ofi_rxm") as mesh:
        await until_carried(mesh)
        await mesh.rounds(20)
        assert all(file.holder() for file in mesh.network_files().values())
        saved = await mesh.cut()
    async with on_shm("unruly", case, store=store, saved=saved) as mesh:
        await until_carried(mesh)
        await mesh.rounds(20)
        await mesh.finish()


async def test_a_limit_on_the_size_of_files_kills_no_rank(on_shm, quick_looks, monkeypatch):
    store, drained, read = MemoryStore(), [b""], RankFile.read_drained
    monkeypatch.setattr(RankFile, "read_drained", lambda self: drained.append(read(self)) or drained[-1])
    async with on_shm("unruly", "limits_files", store=store, network="tcp;ofi_rxm") as mesh:
        async with asyncio.timeout(PATIENCE_S):
            while len(drained[-1]) < 10_000:
                await until_carried(mesh)
                saved = await mesh.cut()
    async with on_shm("unruly", "limits_files", store=store, saved=saved) as mesh:  # shm needs a large file
        await until(lambda: mesh.check_health() or mesh.notes)
        await mesh.finish()
        assert "could not open it" in mesh.notes[0]


async def test_the_thread_that_polls_does_not_make_a_blocked_rank_seem_to_work(on_shm, tmp_path):
    async with on_shm("unruly", "blocks") as mesh:
        await until_carried(mesh)
        (tmp_path / "stop").touch()
        progress = ProgressWatch(mesh.rank_processes[1], mesh.fabrics[1].mailboxes)
        async with asyncio.timeout(PATIENCE_S):
            while not (found := await progress.look()) or found.ranks != {"blocked"}:
                await asyncio.sleep(0.1)
