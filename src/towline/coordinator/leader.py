"""One term as the leader: drives the state, commits its batches, and only then lets anything out."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any, TypeVar

from towline.coordinator.control.api import Deposed, Term
from towline.coordinator.delivering import Delivering
from towline.coordinator.gathering import Gathering
from towline.coordinator.metrics import COMMIT_SECONDS, EVENTS
from towline.coordinator.recounting import Recounting
from towline.coordinator.state import instructions as do
from towline.coordinator.state.committed_statuses import FIRST_SILENCE_S, READ_LEASE_S
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.turns import Unfinished, take_turn
from towline.coordinator.stores import StoreErrands
from towline.host.clock import now_s
from towline.net.channel import Channel
from towline.net.leader import NOT_LEADER
from towline.net.network import Network
from towline.protocol.base import JobId, Refusal
from towline.protocol.site import SiteOrders
from towline.protocol.store import RecordsId
from towline.store.admin import StoreAdmin

log = logging.getLogger(__name__)

MAX_UNSEALED_ROWS = 5000  # requests wait above this, so that a batch stays within a commit's limits
ORDERS_PER_MESSAGE = 64
SLOW_BATCH_S = 0.1

T = TypeVar("T")


class Leader:
    def __init__(self, network: Network, term: Term, state: Coordinator, began_s: float) -> None:
        self.term = term
        self.agents: dict[str, Channel] = {}  # the one connection of each site
        self.next_term_above = 0
        self._state = state
        self._revision, self._promised = state.tables.meta.revision, state.tables.meta.promised  # as committed
        self._records_id = _records_id(state)  # as committed
        self._told_promise = self._promised
        self._has_promised = asyncio.Event()
        self._replication: set[asyncio.Future[None]] = set()
        admin = StoreAdmin(network, term.number, lambda: self._revision, lambda: self._records_id)
        self._stores = StoreErrands(admin, self)
        self._gathering = Gathering(network, self)
        self._recounting = Recounting(network, self)
        self._delivering = Delivering(network, admin, self)
        self._has_rivals = len(network.deployment.coordinators) > 1  # else the lock on its disk keeps others out
        self._silent_until_s = began_s + FIRST_SILENCE_S * self._has_rivals
        self._confirmed_s = -math.inf if self._has_rivals else math.inf  # when the last confirmation was asked for
        self._loop = asyncio.get_running_loop()
        self._over: asyncio.Future[None] = self._loop.create_future()
        self._wake = asyncio.Event()
        self._long_reads = asyncio.Lock()
        self._barrier: list[asyncio.Future[None]] = []
        self._answers: dict[int, list[asyncio.Future[list[JobId]]]] = {}
        self._watchers: dict[JobId | None, set[asyncio.Future[None]]] = {}  # None: any job
        self._waiting: set[asyncio.Future[Any]] = set()

    async def run(self) -> None:
        """Ends by raising: Deposed, or whatever went wrong."""
        works = (self._pump(), self._renew_read_lease(), self._release_promises(), self.term.ended(), self._over)
        tasks = [asyncio.ensure_future(work) for work in works]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
            raise Deposed("the term has ended")
        finally:
            for task in tasks:
                task.cancel()
            for future in self._waiting:
                if not future.done():
                    future.set_exception(not_leader())
            for channel in self.agents.values():
                channel.close("this coordinator no longer leads")
            await self._delivering.close()
            await self._stores.close()
            await self._gathering.close()
            await self._recounting.close()

    def give_up(self, error: Exception) -> None:
        if not self._over.done():
            self._over.set_exception(error)

    def read(self, look: Callable[[Coordinator], T]) -> T:
        """What it returns may not be committed yet."""
        if self._over.done():
            raise not_leader()
        try:
            return look(self._state.at(now_s()))
        except Deposed as damage:
            self.give_up(damage)
            raise not_leader() from None

    def apply(self, change: Callable[[Coordinator], T]) -> T:
        """A change that fails half way ends the term, so that the state is built afresh from what was committed."""
        try:
            return self.read(change)
        except Refusal:
            raise
        except Exception as error:
            self.give_up(error)
            raise not_leader() from None
        finally:
            self._wake.set()

    async def finish(self, answer: object) -> object:
        """Long answers share one turn in each round of the event loop, however many of them are under way."""
        if isinstance(answer, Unfinished):
            turns = answer.turns
            while isinstance(answer, Unfinished):
                async with self._long_reads:
                    await asyncio.sleep(0)
                    answer = self.read(lambda _: take_turn(turns))
        return answer

    async def committed(self) -> None:
        """Returns once all that has happened so far is committed, and this replica is confirmed as the leader."""
        with self._future() as future:
            self._barrier.append(future)
            self._wake.set()
            await future

    async def replicated(self) -> None:
        """Like `committed`, and each promise so far would also survive the loss of this replica's disk or site."""
        await self.committed()
        if not await self._await_replication(self._promised, self._state.context.timing.lease_s):
            raise Refusal("it is recorded at one site only, until the store of another answers", "storage")

    async def caught_up(self, awaited: Callable[[], str]) -> None:
        """Returns once the records are known to hold every promise of earlier terms."""
        if not await self._await_replication(0, self._state.context.timing.mirror_wait_s):
            raise not_leader(
                awaited() or "it cannot tell whether its disk is current until the other sites' stores answer"
            )

    async def _await_replication(self, promised: int, limit_s: float) -> bool:
        context = self._state.context
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                while context.is_mirrored and (context.replicated is None or context.replicated < promised):
                    with self._future() as future:
                        self._replication.add(future)
                        future.add_done_callback(self._replication.discard)
                        await future
                return True
        return False

    async def confirmed(self) -> None:
        """Returns once what was just read from the committed statuses is known to be the newest."""
        if not self._silent_until_s <= now_s() < self._confirmed_s + READ_LEASE_S:
            await self.committed()

    async def wait_for_room(self) -> None:
        while self._state.tables.changed_rows > MAX_UNSEALED_ROWS:
            await self.committed()

    async def submitted(self, ticket: int) -> list[JobId]:
        with self._future() as future:
            self._answers.setdefault(ticket, []).append(future)
            jobs: list[JobId] = await future
            return jobs

    async def changed(self, jobs: list[JobId], timeout_s: float) -> None:
        """Returns when one of the jobs (with none, any) has changed, or the time is up."""
        names: list[JobId | None] = [*jobs] or [None]
        with self._future() as future, contextlib.suppress(TimeoutError):
            for name in names:
                self._watchers.setdefault(name, set()).add(future)
            try:
                async with asyncio.timeout(timeout_s):
                    await future
            finally:
                for name in names:
                    self._watchers[name].discard(future)
                    if not self._watchers[name]:
                        del self._watchers[name]

    @contextlib.contextmanager
    def _future(self) -> Iterator[asyncio.Future[Any]]:
        """Yields a future that fails with `not_leader` if the term ends."""
        if self._over.done():
            raise not_leader()
        future = self._loop.create_future()
        self._waiting.add(future)
        try:
            yield future
        finally:
            self._waiting.discard(future)

    async def _renew_read_lease(self) -> None:
        while True:
            asked_s = now_s()
            await self.term.confirm()
            self._confirmed_s = max(self._confirmed_s, asked_s)
            await asyncio.sleep(READ_LEASE_S / 5 if self._has_rivals else 3600)

    async def _release_promises(self) -> None:
        while True:
            self._has_promised.clear()
            promised, revision = self._promised, self._revision
            if self._state.context.is_mirrored:
                await self.term.replicated()
                self._wake_watchers(self._state.replicated(promised, revision))
                self._wake.set()
                _resolve(self._replication)
            self._tell_agents_of(promised)
            await self._has_promised.wait()

    def _tell_agents_of(self, promise: int) -> None:
        """Only they would know of it after a restore."""
        if promise > self._told_promise:
            self._told_promise = promise
            for channel in self.agents.values():
                channel.send(SiteOrders(term=self.term.number, orders=[], revision=self._revision, promise=promise))

    def _wake_watchers(self, jobs: Collection[JobId]) -> None:
        for job in [*jobs, None] if jobs else ():
            _resolve(self._watchers.get(job, ()))

    async def _pump(self) -> None:
        while not self._over.done():
            self._wake.clear()
            barrier, self._barrier = self._barrier, []
            began_s = now_s()
            batch = self.read(Coordinator.seal)
            sealed_s, records_id = now_s(), _records_id(self._state)
            if batch.changes:
                with COMMIT_SECONDS.time():
                    await self.term.commit(batch.changes)
            elif barrier or batch.instructions:
                await self.term.confirm()
            if now_s() - began_s > SLOW_BATCH_S:
                times = {"seal_s": round(sealed_s - began_s, 3), "commit_s": round(now_s() - sealed_s, 3)}
                log.info("a batch was slow", extra={"records": len(batch.changes), **times})
            if now_s() < self._silent_until_s:
                await asyncio.sleep(self._silent_until_s - now_s() + 0.001)
            if batch.promised > self._promised or batch.must_replicate:
                self._has_promised.set()
            self._revision, self._promised, self._records_id = batch.revision, batch.promised, records_id
            self._state.committed_statuses.publish(batch)
            _resolve(barrier)
            self._wake_watchers(batch.statuses)
            await asyncio.sleep(0)  # so that a Welcome leaves before the orders that follow from its hello
            for instruction in batch.instructions:
                self._carry_out(instruction)
            timer = self._loop.call_later(max(0.001, self._state.wake_at_s - now_s()), self._wake.set)
            await self._wake.wait()
            timer.cancel()
        await self._over

    def _carry_out(self, instruction: do.Instruction) -> None:
        match instruction:
            case do.SendOrders(site, orders):
                if channel := self.agents.get(site):
                    for start in range(0, len(orders), ORDERS_PER_MESSAGE):
                        some = orders[start : start + ORDERS_PER_MESSAGE]
                        channel.send(SiteOrders(term=self.term.number, orders=some, revision=self._revision))
            case do.AnswerSubmission(ticket, answer):
                for future in [future for future in self._answers.pop(ticket, ()) if not future.done()]:
                    if isinstance(answer, Refusal):
                        future.set_exception(answer)
                    else:
                        future.set_result(answer)
            case do.Resign(above):
                self.next_term_above = above
                self.give_up(Deposed("a loss was accepted, and terms up to it are skipped"))
            case do.Log(kind, text, job, epoch):
                EVENTS.labels(kind).inc()
                log.info("%s", text, extra={"kind": kind, "job": job, "epoch": epoch} if job else {"kind": kind})
            case do.DeliverFiles() | do.SlimOutput():
                self._delivering.carry_out(instruction)
            case do.GatherInputs() | do.ReadAhead():
                self._gathering.carry_out(instruction)
            case do.RecountDataset():
                self._recounting.carry_out(instruction)
            case _:
                self._stores.carry_out(instruction)


def _records_id(state: Coordinator) -> RecordsId:
    meta = state.tables.meta
    return RecordsId(value=meta.id, is_lasting=meta.is_id_lasting, accepted_halts=tuple(meta.accepted_halts))


def _resolve(futures: Iterable[asyncio.Future[None]]) -> None:
    for future in futures:
        if not future.done():
            future.set_result(None)


def not_leader(why: str = "its term has ended") -> Refusal:
    return Refusal(f"this coordinator does not lead: {why}", NOT_LEADER)
