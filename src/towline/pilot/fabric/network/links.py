"""The links of one node's ranks over a libfabric provider: who gets one, and what becomes of them at a cut.

A socket's bytes can be read by the proxy, but a provider's only by the rank. So parked ranks go on polling. To settle,
the proxy has each ask its peers to confirm all that it has sent. To freeze, it has each write what it has received and
not read into `drained.RANK`. A rank keeps its own copy, so a cut that is given up needs no undoing.
"""

import asyncio
import contextlib
import itertools
import logging
import shutil
import uuid
from collections.abc import AsyncIterator, Collection, Iterator, Mapping, Sequence

from towline.host.tasks import Tasks
from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.fabric.network.directory import incarnation_id
from towline.pilot.fabric.network.idle_libraries import copy_idle_libraries
from towline.pilot.fabric.network.neighbours import Neighbours, Pair
from towline.pilot.fabric.network.providers import port_command, provider_named
from towline.pilot.fabric.network.rank_file import PortState, RankFile
from towline.pilot.fabric.network.watch import LOOKS_IN_VAIN, ProviderFailed, Watch
from towline.pilot.fabric.placement import EARLY_RECORDS
from towline.pilot.fabric.router.node_file import Mailbox

log = logging.getLogger(__name__)

_BUSY_RECORDS, _BUSY_BYTES = 64, 64 << 10  # half of a rank's links are kept for pairs that have passed one of these
_FIRST_SEARCH_S, _LAST_SEARCH_S = 0.005, 2.0
_POLL_S, _POLLS_PER_QUESTION = 0.001, 10


class NetworkLinks:
    def __init__(
        self,
        context: NodeContext,
        step: int,
        mailboxes: Mapping[int, Mailbox],
        node_of: Sequence[int],
        near: Collection[int],
    ) -> None:
        """`near` holds the other nodes of this site that have the same provider."""
        assert context.network_dir
        self._context, self._directory = context, context.network_dir / str(step)
        self._directory.mkdir(exist_ok=True)
        self._is_near = [node in near for node in node_of]
        self._provider = provider = provider_named(context.launch.nodes[context.node].network)
        copy_idle_libraries(provider, context.network_dir)
        world = uuid.uuid5(incarnation_id(context.launch), str(step))
        self.files: dict[int, RankFile] = {}
        for index, rank in enumerate(mailboxes):
            command = port_command(provider, self._directory, world, index, len(mailboxes), context.network_dir)
            self.files[rank] = RankFile(context.run_dir, rank, mailboxes[rank], command)
        self._neighbours = Neighbours(context, self.files, node_of, provider.most_links)
        self._look_s = context.home.deployment.timing.network_look_s
        self._decided: set[Pair] = set()
        self._hand_overs = itertools.count(1)
        self._should_search, self._may_be_finishing = asyncio.Event(), asyncio.Event()
        self._tasks = Tasks(lambda error: context.break_off(f"its network could not be served: {error!r}"))
        for work in (self._keep_introducing(), self._keep_watching(), self._help_to_finish()):
            self._tasks.start(work)

    def look_now(self) -> None:
        """A rank has begun to talk to another, has opened its port, or waits to finish."""
        self._should_search.set()
        self._may_be_finishing.set()

    def sent_bytes(self) -> int:
        return sum(link.sent_bytes for file in self.files.values() for link in file.links.values())

    async def _keep_introducing(self) -> None:
        pause_s = _FIRST_SEARCH_S
        while True:
            pause_s = min(1.2 * pause_s, _LAST_SEARCH_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(pause_s):
                    await self._should_search.wait()
                pause_s = _FIRST_SEARCH_S
            self._should_search.clear()
            if wanted := [pair for rank in self.files for pair in self._wanted_by(rank)]:
                self._decided.update(await self._neighbours.introduce(wanted))
            else:
                pause_s *= 3

    def _wanted_by(self, rank: int) -> Iterator[Pair]:
        """Every stream begins on the routers. Once it has a socket, only its bytes are counted."""
        file, most = self.files[rank], self._provider.most_links
        if file.shared.state != PortState.OPEN:
            return
        records, sent, count = (
            file.mailbox.routed_records(),
            file.mailbox.sent_bytes(),
            len(file.links),
        )
        for peer in records:
            if not self._is_near[peer] or peer in file.links or (rank, peer) in self._decided:
                continue
            is_busy = records[peer] >= _BUSY_RECORDS or sent.get(peer, 0) >= _BUSY_BYTES
            if count < (most if is_busy else most // 2 if records[peer] >= EARLY_RECORDS else 0):
                count += 1
                yield rank, peer

    async def _keep_watching(self) -> None:
        watch, name, has_told = Watch(self.files, self._neighbours), self._provider.name, False
        while True:
            await asyncio.sleep(self._look_s)
            try:
                await watch.look()
            except ProviderFailed as failure:
                return self._context.blame_provider(f"the provider {name} has failed: {failure}")
            if not has_told and (why := watch.why_some_stay_on_tcp()):
                has_told = True
                log.warning(text := f"some messages go over TCP instead of {name}: {why}")
                self._context.note(text)

    async def _help_to_finish(self) -> None:
        """A rank in MPI_Finalize waits for its confirmations, and only the proxies know if a peer has left instead."""
        while True:
            await self._may_be_finishing.wait()
            self._may_be_finishing.clear()
            while finishing := [file for file in self.files.values() if file.shared.is_finishing and file.holder()]:
                sent = [(peer, link, link.sent) for file in finishing for peer, link in file.links.items()]
                signs = await self._neighbours.ask_after(_unconfirming(finishing))
                for peer, link, count in sent:
                    if peer in signs and signs[peer].has_left_mpi:
                        link.unneeded = count
                await asyncio.sleep(_POLLS_PER_QUESTION * _POLL_S)

    @contextlib.asynccontextmanager
    async def _time_limit(self) -> AsyncIterator[None]:
        """Long enough for the watch to find a provider that has failed."""
        limit_s = 2 * LOOKS_IN_VAIN * self._look_s
        try:
            async with asyncio.timeout(limit_s):
                yield
        except TimeoutError:
            raise CannotCut(f"the messages on {self._provider.name} did not drain within {limit_s:.0f} s") from None

    def _running(self) -> dict[int, RankFile]:
        return {rank: file for rank, file in self.files.items() if file.holder() is not None}

    async def settle(self) -> None:
        """Returns once all that this node's ranks have sent is in the memory of the ranks that it is for."""
        running = self._running()
        for file in running.values():
            file.give_orders()
        for rank in self.files.keys() - running.keys():
            await self._check_nothing_is_lost(rank)
        async with self._time_limit():
            for polls in itertools.count(1):
                if not (peers := _unconfirming(running.values())):
                    return
                await (asyncio.sleep(_POLL_S) if polls % _POLLS_PER_QUESTION else self._neighbours.ask_after(peers))

    async def _check_nothing_is_lost(self, ended: int) -> None:
        """A rank that has ended gets no more confirmations. MPI_Finalize has waited for all that matter."""
        links = self.files[ended].links
        peers = [peer for peer, link in links.items() if link.is_unconfirmed and link.unneeded < link.sent]
        await self._neighbours.ask_after(peers)
        if any(links[peer].is_unconfirmed for peer in peers):
            raise CannotCut(f"rank {ended} has ended inside MPI, and its last messages may be lost")

    async def freeze(self) -> dict[int, bytes]:
        """The records that each rank has yet to read. Call it once every node has settled."""
        number = next(self._hand_overs)
        files = {rank: file for rank, file in self._running().items() if file.links}
        for file in files.values():
            try:
                file.make_drained()
            except OSError:
                raise CannotCut("this node's /dev/shm has no room for the messages in flight") from None
            file.shared.hand_over = number
        async with self._time_limit():
            while any(abs(file.shared.handed_over) != number for file in files.values()):
                await asyncio.sleep(_POLL_S)
        if any(file.shared.handed_over < 0 for file in files.values()):
            raise CannotCut("a rank could not hand over its messages in flight")
        return {rank: file.read_drained() for rank, file in files.items()}

    def thaw(self) -> None:
        for file in self.files.values():
            file.shared.hand_over = 0

    async def close(self) -> None:
        await self._tasks.close()
        self._neighbours.close()
        shutil.rmtree(self._directory, ignore_errors=True)


def _unconfirming(files: Collection[RankFile]) -> set[int]:
    return {peer for file in files for peer, link in file.links.items() if link.is_unconfirmed}
