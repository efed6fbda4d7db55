"""One step's MPI world on one node, as the proxy sees it."""

import asyncio
import contextlib
import dataclasses
import os
import shutil
import socket
from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec

from towline.host.tasks import together
from towline.pilot.cells import USES
from towline.pilot.contracts import Frozen, NodeContext, RankSetup
from towline.pilot.fabric import addresses, environment, in_flight, parcel_rings, placement
from towline.pilot.fabric.direct import DirectSockets
from towline.pilot.fabric.launched import LaunchedWorld
from towline.pilot.fabric.network.links import NetworkLinks
from towline.pilot.fabric.router.control import Routes
from towline.pilot.fabric.router.node_file import MAX_PLANES, RINGS, Limits, Mailbox, NodeFile, Phase, pack_record
from towline.pilot.fabric.routing import Routing
from towline.pilot.fabric.spawn_request import CannotSpawn
from towline.pilot.run_directory import RunPath
from towline.protocol.base import Digest, Record
from towline.protocol.levels import Since
from towline.protocol.spawned import SPAWNS_PER_RANK, is_spawned, root_rank_of, spawned_ids_of
from towline.protocol.steps import Step, numbers_in

_KIB, _MIB = 1 << 10, 1 << 20
_MAX_RING_BYTES, _MIN_RING_BYTES = _MIB, 16 * _KIB
_SPIN_ON_OWN_CORE_S, _SPIN_ON_SHARED_CORE_S = 0.1, 0.002
_SPIN_ACROSS_SITES_S = 0.0003  # a longer wait is for the link, and the router needs the core meanwhile
_REPORTED_PAIRS_PER_RANK = 6
_BYTES_PER_WAIT = 10_000_000  # what a link between sites carries while a message crosses it
TRUNKS = 8  # from a node to others of its site. A job in which a node has no more others than this needs none
_PARCELS_SHARE = 8  # the rings for small collectives may take this fraction (1/8) of the free memory


class Traffic(Record):
    """What this node's ranks have done since their step began here. Subtract two readings for a rate."""

    sent_bytes: int = 0
    cross_site_bytes: int = 0
    cross_node_bytes: int = 0  # with those that cross between sites
    provider_bytes: int = 0  # of those, over a libfabric provider
    exchanges: int = 0  # by the rank that waited least: times that it waited for a message after sending one
    waited_s: float = 0.0  # by that rank, blocked or polling. It computed for the rest, so it sets the pace
    pairs: list[tuple[int, int, int]] = []  # the heaviest (slot, slot, weight)


def _heaviest_peers(sent_bytes: dict[int, int], waits: dict[int, int]) -> list[tuple[int, int]]:
    """A pair's weight is what it would cost to part the two, in bytes."""
    weights = Counter(sent_bytes) + Counter({peer: count * _BYTES_PER_WAIT for peer, count in waits.items()})
    return weights.most_common(_REPORTED_PAIRS_PER_RANK)


def _limits(ranks: int) -> Limits:
    return Limits(
        first_window_bytes=max(64 * _KIB, min(_MIB, 32 * _MIB // ranks)),
        max_window_bytes=32 * _MIB,
        growth_bytes=128 * _MIB,
        bulk_bytes=16 * _MIB,
        small_bytes=64 * _KIB,
        stuck_ns=10**9,
        relief_bytes=8 * _MIB,
        busy_patience=8,
    )


def _share_out(free_bytes: int, local_ranks: int, planes: int, spawned: int) -> tuple[int, int]:
    """The size of a ring, and how many spawned processes fit. They get half of the memory, and ranks a quarter.

    A process that touches a ring with no memory behind it dies, and a container's /dev/shm may be as small as 64 MB.
    """
    rings_in_use = 1 + planes + min(local_ranks, RINGS - 1 - MAX_PLANES)
    size = _MAX_RING_BYTES
    while size > _MIN_RING_BYTES and size * max(4 * RINGS * local_ranks, 2 * rings_in_use * spawned) > free_bytes:
        size //= 2
    return size, free_bytes // (2 * rings_in_use * size)


def _write_topology(run_dir: RunPath) -> None:
    """All worlds share it, since a rank may have it open at a cut that is still being stored when its step ends."""
    if not (path := run_dir / environment.TOPOLOGY_NAME).exists():
        path.write_bytes(environment.TOPOLOGY.encode())


def prepare_serial_steps(context: NodeContext) -> None:
    """Writes what their processes read. Each MPI program in such a step is a world of one."""
    _write_topology(context.run_dir)
    addresses.write(context)
    (alone := context.run_dir / "alone").mkdir()
    NodeFile.create(alone, 0, 1, [0], _MIN_RING_BYTES, _limits(1), own_cores=False, spin_s=0)


class Fabric:
    """A `Part`. `start` does not wait for other nodes: a message waits for its link to be dialled.

    Its callers name processes by their ids. Inside it, and in its files, they go by their ranks in the step.
    """

    def __init__(self, context: NodeContext, step: Step) -> None:
        self.aborted: asyncio.Future[tuple[int, int]] = asyncio.get_running_loop().create_future()
        """The process and the code of the first MPI_Abort. That process then exits with the code."""
        self._step, self._run_dir = step, context.run_dir
        context.cells.add(context.launch.spec, step, context.run_dir)
        placed = step.ranks_by_node(node.ranks for node in context.launch.nodes)
        nodes = [
            msgspec.structs.replace(node, held=list(ranks))
            for node, ranks in zip(context.launch.nodes, placed, strict=True)
        ]
        launch, cores = (
            msgspec.structs.replace(context.launch, nodes=nodes),
            context.cores if step.has_own_cores else [],
        )
        self._context = dataclasses.replace(context, launch=launch, cores=cores)
        self._world = LaunchedWorld(context, step) if step.first_id else None
        if self._world:
            self._context = dataclasses.replace(self._context, run_dir=self._world.directory, peers=self._world)
        self._local = nodes[context.node].ranks
        self._node_of = [0] * step.ranks
        for index, node in enumerate(nodes):
            for rank in node.ranks:
                self._node_of[rank] = index
        self._others = set(self._node_of) - {context.node}
        self._far = {index for index in self._others if nodes[index].endpoint.site != nodes[context.node].endpoint.site}
        self._mailboxes: dict[int, Mailbox] = {}
        self._spawn_counts: dict[int, int] = {}  # how many spawned processes each rank has had
        self._most_spawned = 0
        self._reports: socket.socket | None = None
        self._routing: Routing | None = None
        self._direct: DirectSockets | None = None
        self._network: NetworkLinks | None = None
        self._parcels: parcel_rings.ParcelRings | None = None

    async def start(self, saved: Sequence[Digest] | None) -> None:
        """Calls `open` unless that has been done, and puts the messages of a checkpoint in place."""
        context = self._context
        receivers = await in_flight.read(saved, context.reader, self._local) if saved else []
        spawned = sum(is_spawned(each.rank) for each in receivers)
        if not self._mailboxes:
            self.open(spawned)
        if spawned > self._most_spawned:
            raise RuntimeError(self._no_room())
        await in_flight.restore(receivers, context.reader, context.run_dir, self._file)
        self._spawn_counts = {each.rank: each.spawned for each in receivers if each.spawned}
        if spawned:
            self._file.share_cores(_SPIN_ON_SHARED_CORE_S)

    def open(self, spawned: int = 0) -> None:
        """All that needs no checkpoint: the shared files, the router, and its first connections.

        Where /dev/shm is small, rings are made smaller to leave room for the `spawned` that are known to come.
        """
        context = self._context
        # Inside a site, busy pairs leave the router for sockets of their own, so one plane is enough.
        planes = min(MAX_PLANES, max(len(node.ranks) for node in context.launch.nodes)) if self._far else 1
        # Each plane that sends has lanes to dial, and gains nothing without a core for each of its halves.
        sending_planes = max(1, min(planes, len(self._local), len(os.sched_getaffinity(0)) // 2))
        free_bytes = shutil.disk_usage(context.run_dir.top).free
        ring_bytes, self._most_spawned = _share_out(free_bytes, len(self._local), planes, spawned)
        self._make_mailboxes(ring_bytes, planes, sending_planes)
        if context.launch.level >= Since.OWN_COLLECTIVES:
            self._prepare_collectives(free_bytes)
        _write_topology(self._run_dir)
        addresses.write(context)
        self._listen_for_reports()
        if self._others:
            self._routing = Routing(context, self._routes(planes, sending_planes))
        if near := self._others - self._far:
            self._direct = DirectSockets(context, dict(self._mailboxes), self._node_of, near)
        networks = [node.network for node in context.launch.nodes]
        if context.network_dir and (alike := {node for node in near if networks[node] == networks[context.node]}):
            self._network = NetworkLinks(context, self._step.number, dict(self._mailboxes), self._node_of, alike)

    def _routes(self, planes: int, sending_planes: int) -> Routes:
        context, sites = self._context, defaultdict(list)
        for index, node in enumerate(context.launch.nodes):
            if node.ranks:
                sites[node.endpoint.site].append(index)
        gateways = max(1, *(len(context.home.deployment.sites[site].gateways) for site in sites))
        is_wide = len(self._others) > TRUNKS
        return Routes(
            node=context.node,
            node_of=self._node_of,
            sites=list(sites.values()),
            gateways=gateways,
            planes=planes,
            trunks=TRUNKS if is_wide else 0,
            early_planes=0 if is_wide else sending_planes,  # a dial between sites takes several round trips
        )

    def _make_mailboxes(self, ring_bytes: int, planes: int, sending_planes: int) -> None:
        context, ranks = self._context, len(self._node_of)
        own_spin_s = _SPIN_ACROSS_SITES_S if self._far else _SPIN_ON_OWN_CORE_S
        self._file = NodeFile.create(
            context.run_dir,
            context.launch.incarnation.epoch,
            ranks,
            self._local,
            ring_bytes,
            _limits(ranks),
            own_cores=bool(context.cores),
            spin_s=own_spin_s if context.cores else _SPIN_ON_SHARED_CORE_S,
            planes=planes,
        )
        self._mailboxes = self._file.mailboxes
        for index, rank in enumerate(self._local):
            self._mailboxes[rank].plane = index % sending_planes

    def _prepare_collectives(self, free_bytes: int) -> None:
        run_dir = self._context.run_dir
        placement.write(run_dir, self._context.launch, self._node_of)
        if len(self._local) > 1 and parcel_rings.file_bytes(len(self._local)) <= free_bytes // _PARCELS_SHARE:
            self._parcels = parcel_rings.ParcelRings(run_dir, self._local, self._file.salt)

    def _no_room(self) -> str:
        return (
            f"this node's /dev/shm has room for the messages of only {self._most_spawned} spawned processes at once."
            " Spawn fewer, or have the site enlarge it"
        )

    def _listen_for_reports(self) -> None:
        self._reports = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with (self._context.run_dir / "fabric.sock").address() as path:
            self._reports.bind(path)
        asyncio.get_running_loop().add_reader(self._reports, self._read_reports)

    def _read_reports(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while self._reports:
                match self._reports.recv(64).split():
                    case [process, b"abort", code] if self._step.includes(int(process)) and not self.aborted.done():
                        self.aborted.set_result((int(process), int(code)))
                    case [process, b"needs-cell", use] if self._step.includes(int(process)) and int(use) < len(USES):
                        self._context.need_whole_cells(f"{self._step.name_of(int(process))} {USES[int(use)]}")
                    case [b"talks"] | [b"network"] | [_, b"finishes", _]:
                        if self._direct:
                            self._direct.look_now()
                        if self._network:
                            self._network.look_now()
                    case [process, b"lost", peer]:
                        rank = self._step.rank_of(int(process))
                        self._context.break_off(
                            f"the pilot or node of rank {int(peer)} has ended, or else the connection between ranks"
                            f" {rank} and {int(peer)} has broken"
                        )

    def rank_setup(self, rank: int) -> RankSetup:
        size = self._context.launch.spec.size_at(self._step.slot_of(rank))
        seat = self._context.cells.seat_of(self._step.id_of(rank))
        return environment.setup_for(self._step.counts, rank, memory_bytes=size.memory_bytes, seat=seat)

    def spawned(self) -> list[int]:
        return [self._step.id_of(each) for each in self._mailboxes if is_spawned(each)]

    def add_spawned(self, root: int, count: int) -> list[int]:
        """Numbers the processes of a new MPI_COMM_WORLD, and makes their mailboxes."""
        root_rank = self._step.rank_of(root)
        spawned = spawned_ids_of(root_rank)[self._spawn_counts.get(root_rank, 0) :][:count]
        if len(spawned) < count:
            raise CannotSpawn(f"a rank and its offspring may spawn at most {SPAWNS_PER_RANK:,} processes in a job")
        if len(self.spawned()) + count > self._most_spawned:
            raise CannotSpawn(self._no_room(), may_pass=count <= self._most_spawned)
        self._spawn_counts[root_rank] = self._spawn_counts.get(root_rank, 0) + count
        self._file.share_cores(_SPIN_ON_SHARED_CORE_S)
        for spawned_id in spawned:
            self._file.add_spawned(spawned_id)
        return list(map(self._step.id_of, spawned))

    def has_unsent(self, spawned_id: int) -> bool:
        return any(self._mailboxes[self._step.rank_of(spawned_id)].to_router.records(consume=False))

    def remove_spawned(self, spawned_id: int) -> None:
        """Not during a cut."""
        self._file.remove_spawned(number := self._step.rank_of(spawned_id))
        (self._context.run_dir / f"bell.{number}").unlink(missing_ok=True)

    def rank_exited(self, rank: int) -> str | None:
        """Call when a rank has exited, or reads as exited after a restore. Says why, if MPI was left unfinished."""
        self._read_reports()
        if self.aborted.done() and not self.aborted.cancelled() and self.aborted.result()[0] == rank:
            return f"called MPI_Abort with code {self.aborted.result()[1]}"
        phase = self._mailboxes[self._step.rank_of(rank)].phase
        if phase is Phase.BEFORE_MPI and is_spawned(rank):
            return "never called MPI_Init, which MPI_Comm_spawn waits for"
        return "exited without calling MPI_Finalize" if phase is Phase.IN_MPI else None

    def has_begun_mpi(self, process: int) -> bool:
        return self._mailboxes[self._step.rank_of(process)].phase is not Phase.BEFORE_MPI

    def has_ended_mpi(self, process: int) -> bool:
        return self._mailboxes[self._step.rank_of(process)].phase > Phase.IN_MPI

    def mailboxes(self) -> dict[int, Mailbox]:
        return {self._step.id_of(rank): mailbox for rank, mailbox in self._mailboxes.items()}

    def unreachable(self) -> list[int]:
        """The nodes that have acknowledged none of the messages waiting for them, for over a second."""
        return self._routing.unreachable if self._routing else []

    def counts(self) -> dict[int, tuple[int, float]]:
        """The exchanges of each rank here, and for how long it has waited for messages."""
        boxes = ((rank, self._mailboxes[rank]) for rank in self._local if rank in self._mailboxes)
        return {rank: (mailbox.exchanges, mailbox.waited_s + mailbox.napped_s) for rank, mailbox in boxes}

    def profile(self) -> Traffic:
        if not self._mailboxes:
            return Traffic()
        by_node = [0] * len(self._context.launch.nodes)
        heaviest = []
        for process, mailbox in self._mailboxes.items():
            sent_bytes = mailbox.sent_bytes()
            for peer, sent in sent_bytes.items():
                by_node[self._node_of[peer]] += sent
            heaviest += [(root_rank_of(process), *each) for each in _heaviest_peers(sent_bytes, mailbox.waits())]
        slots = numbers_in(self._step.slots)
        busiest = min((self._mailboxes[rank] for rank in self._local), key=lambda mailbox: mailbox.waited_s)
        return Traffic(
            sent_bytes=sum(by_node),
            cross_site_bytes=sum(by_node[node] for node in self._far),
            cross_node_bytes=sum(by_node[node] for node in self._others),
            provider_bytes=self._network.sent_bytes() if self._network else 0,
            exchanges=busiest.exchanges,
            waited_s=busiest.waited_s,
            pairs=[(slots[rank], slots[peer], weight) for rank, peer, weight in heaviest],
        )

    def cut_status(self) -> str:
        self._read_reports()
        return "aborted" if self.aborted.done() else "sound"

    def may_cut(self, statuses: Sequence[str]) -> bool:
        """All of MPI's state is in the ranks and their streams, so a cut may fall anywhere, even inside MPI_Init."""
        return "aborted" not in statuses

    async def settle(self) -> None:
        await together(carrier.settle() for carrier in (self._routing, self._direct, self._network) if carrier)

    async def freeze(self) -> Frozen:
        held = await self._routing.held(list(self._mailboxes)) if self._routing else {}
        drained = await self._network.freeze() if self._network else {}
        spilled = self._direct.freeze() if self._direct else {}
        parcels = self._parcels.unread() if self._parcels else {}
        records = {}
        for rank, mailbox in self._mailboxes.items():
            # Oldest first: a stream goes from the saved file to a ring, and from there to a socket and the network.
            saved = in_flight.saved_path(self._context.run_dir, rank)
            pieces = [saved.read_bytes() if saved.exists() else b"", held.get(rank, b""), spilled.get(rank, b"")]
            pieces += (pack_record(*record) for record in mailbox.unread_from_node())
            records[rank] = b"".join([*pieces, drained.get(rank, b""), parcels.get(rank, b"")])
        return in_flight.InFlight(records, self._mailboxes, self._spawn_counts)

    def thaw(self) -> None:
        if self._direct:
            self._direct.thaw()
        if self._network:
            self._network.thaw()

    async def close(self) -> None:
        self._context.cells.forget(self._step)
        if self._reports:
            asyncio.get_running_loop().remove_reader(self._reports)
            self._reports.close()
        carriers = [carrier for carrier in (self._routing, self._direct, self._network) if carrier]
        self._reports = self._routing = self._direct = self._network = None
        await asyncio.gather(*(carrier.close() for carrier in carriers))
        if self._world:
            self._world.close()
