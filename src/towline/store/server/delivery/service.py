"""Takes a job's rounds one at a time and in order, and remembers which files the newest of them let the job drop."""

import asyncio
import contextlib
import itertools
from collections import OrderedDict, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from towline.protocol.base import Digest, Refusal
from towline.protocol.delivery import Delivered, DeliveredFile, ListDelivered, Round, roots_for
from towline.protocol.deployment import USER_FIELD
from towline.protocol.transfers import Urgency
from towline.store.api import Reader, StoreError
from towline.store.fleet import Fleet
from towline.store.in_place import Piece
from towline.store.reader import NearestReader
from towline.store.server.delivery.changed_pages import Offer
from towline.store.server.delivery.content import CountedFiles
from towline.store.server.delivery.destination import Destination, NothingToClear, Overtaken
from towline.store.server.delivery.ledger import Entry, Witness
from towline.store.server.delivery.matches import OtherNames
from towline.store.server.delivery.memory import Memory
from towline.store.server.delivery.rechecks import Rechecks
from towline.store.server.delivery.round import DeliveryRound
from towline.store.server.in_place_reads import read_checked
from towline.store.server.private import PrivatePlaces
from towline.store.server.site_calls import Place, in_thread, turn
from towline.store.server.site_files import shown
from towline.store.tree_patterns import Patterns

_PIECES_IN_MEMORY = 32  # for all rounds, and as many for reads
_ROUNDS_AT_ONCE = 16
_JOBS_REMEMBERED = 10_000
_OFFERS_KEPT = 2  # a cut may name the checkpoint before the one that has just been delivered
_PAGE_BYTES = 8 << 20
_MEMORIES_BYTES, _BYTES_PER_MEMORY = 256 << 20, 64 << 10  # in all, and the least that one is counted as

_Offers = dict[Digest, tuple[Offer, OtherNames, Witness]]  # by root, each with the ledger that it rests on


@dataclass
class _Job:
    place: Place  # named after the destination whose round has the turn
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    rechecking: asyncio.Lock = field(default_factory=asyncio.Lock)
    newest: tuple[int, int] = (0, 0)  # the term and the ticket
    offers: dict[str, _Offers] = field(default_factory=dict)  # by directory
    unrecorded: dict[str, list[Entry]] = field(default_factory=dict)  # by directory, as in `DeliveryRound`
    rechecks: defaultdict[str, Rechecks] = field(default_factory=lambda: defaultdict(Rechecks))  # by directory


class DeliveryService:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._site = fleet, fleet.network.identity.site
        self._jobs: OrderedDict[str, _Job] = OrderedDict()  # by owner
        self._memories: OrderedDict[tuple[str, ...], tuple[Memory, int]] = OrderedDict()  # with their sizes
        self._rounds = asyncio.Semaphore(_ROUNDS_AT_ONCE)
        self._pieces, self._chunks, self._reads = (asyncio.Semaphore(_PIECES_IN_MEMORY) for _ in range(3))
        self._being_read = WeakValueDictionary[str, Place]()  # by folder
        self._private: PrivatePlaces | None = None

    def _place_at(self, folder: str) -> Place:
        return Place(f"{folder} at {self._site}", self._fleet.network.deployment.timing.lease_s, self._fleet.background)

    def _place_for_reads(self, folder: str) -> Place:
        return self._being_read.setdefault(folder, self._place_at(folder))

    async def read(self, address: str) -> bytes:
        piece, roots = Piece.at(address), roots_for(self._fleet.network.deployment, self._site, USER_FIELD)

        async def read() -> bytes:
            async with turn(self._reads):
                return await in_thread(read_checked, piece, roots)

        return await self._place_for_reads(shown(piece.path.rpartition(b"/")[0])).run(read)

    async def deliver(self, term: int, order: Round) -> Delivered:
        """The round goes on if the caller goes, so that a new leader does not begin a large file again.

        It also keeps the job's turn while its destination hangs. Later rounds are then refused at once.
        """
        target = order.target
        self._jobs[target.owner] = job = self._jobs.pop(target.owner, None) or _Job(self._place_at(target.directory))
        if len(self._jobs) > _JOBS_REMEMBERED:
            self._jobs.pop(next((owner for owner, each in self._jobs.items() if not each.turn.locked()), ""), None)
        job.newest = max(job.newest, (term, order.ticket))
        return await job.place.run(lambda: self._take_turn(job, term, order))

    async def _take_turn(self, job: _Job, term: int, order: Round) -> Delivered:
        target = order.target
        async with job.turn, turn(self._rounds):
            job.place.name = f"{target.directory} at {self._site}"
            if job.newest > (term, order.ticket):
                raise StoreError("a later round of the delivery has been ordered")
            try:
                return await self._carry_out(order, job)
            except NothingToClear:
                job.offers.pop(target.directory, None)
                return Delivered()
            except Overtaken as error:
                return Delivered(problem=f"{target.directory} at {self._site}: {error}", overtaken_by=error.job)
            except OSError as error:
                raise StoreError(f"{target.directory} at {self._site}: {error.strerror or error}", "denied") from None
            except Refusal as refusal:
                raise StoreError(str(refusal), "invalid") from None

    async def _carry_out(self, order: Round, job: _Job) -> Delivered:
        target, others = order.target, order.inputs.sites if order.inputs else []
        offers = job.offers.setdefault(target.directory, {})
        memory, _ = self._memories.pop(key := (target.owner, target.job, target.directory), (Memory(), 0))
        reader = self._reader_for(list(dict.fromkeys([*order.roots[0].sites, *others])))
        counted = CountedFiles(order.roots, reader, memory, self._pieces)
        roots = roots_for(self._fleet.network.deployment, self._site, USER_FIELD)
        self._private = private = self._private or await in_thread(PrivatePlaces.find, self._fleet.network.home)
        with contextlib.ExitStack() as descriptors:
            destination = await in_thread(Destination, order, roots, private, descriptors, memory.ledger)
            memory.follow(destination.real, is_ledger_as_left=destination.ledger.is_as_left)
            delivery = DeliveryRound(order, destination, counted, job.unrecorded.setdefault(target.directory, []))
            try:
                if order.closes:
                    offers.clear()
                    await delivery.delete_unneeded_pieces()
                    await in_thread(destination.close)
                    return Delivered()
                result, offer = await delivery.deliver()
                witness = await in_thread(destination.witness)
            finally:
                await counted.close()
        self._remember(key, memory)
        offers.pop(order.roots[0].root, None)
        offers[order.roots[0].root] = offer, delivery.other_names, witness
        for root in list(offers)[:-_OFFERS_KEPT]:
            del offers[root]
        return result

    def _remember(self, key: tuple[str, ...], memory: Memory) -> None:
        self._memories[key] = memory, _BYTES_PER_MEMORY + memory.size_bytes
        excess_bytes = sum(size_bytes for _, size_bytes in self._memories.values()) - _MEMORIES_BYTES
        while excess_bytes > 0:
            _, (_, size_bytes) = self._memories.popitem(last=False)
            excess_bytes -= size_bytes

    def _reader_for(self, sites: Sequence[str]) -> Reader:
        return NearestReader(self._fleet, sites, self._chunks, Urgency.PERIODIC, lambda: None)

    async def list_delivered(self, request: ListDelivered) -> list[DeliveredFile]:
        job, directory = self._jobs.get(request.target.owner), request.target.directory
        if not job or (offered := job.offers.get(directory, {}).get(request.root)) is None:
            raise StoreError("it has restarted since that delivery")
        offer, names, witness = offered
        if not await self._place_for_reads(directory).run(lambda: in_thread(witness.is_intact)):
            raise StoreError("the destination has gone since that delivery")
        try:
            taken = Patterns(request.taken)
        except Refusal as refusal:
            raise StoreError(str(refusal), "invalid") from None
        page, size_bytes = [], 0
        for path, file in itertools.islice(offer, max(0, request.first), None):
            is_taken = bool(taken) and any(map(taken.choose, [path, *names.of(file.path)]))
            page.append(DeliveredFile(path=file.path) if is_taken else file)
            if (size_bytes := size_bytes + len(file.path) + len(file.place) + len(file.pieces)) > _PAGE_BYTES:
                break
        roots, rechecks = roots_for(self._fleet.network.deployment, self._site, USER_FIELD), job.rechecks[directory]

        async def recheck() -> set[bytes]:
            async with job.rechecking:  # a caller that gave up may have left one running
                return await rechecks.spoilt_among([file for file in page if file.site], roots)

        spoilt = await self._place_for_reads(directory).run(recheck)
        return [DeliveredFile(path=file.path) if file.place in spoilt else file for file in page]
