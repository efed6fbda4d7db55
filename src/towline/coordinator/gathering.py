"""Stores the inputs of a job that takes files from other jobs' outputs.

It reads content only to compare two files for one path. Jobs whose orders are equal, as those of an array's members
are, share one tree. Each submission has only a few jobs in the line for a turn, so a large one holds up no other.
"""

import asyncio
import contextlib
import functools
import os
from collections import OrderedDict
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

import msgspec

from towline.chains.tree_follow import Comparing, Merge, fetched_tries, refuse_lacked_places
from towline.chains.tree_history import Tracked
from towline.chains.tree_join import Join, Output
from towline.coordinator.state.chains.dependencies import Gathered
from towline.coordinator.state.instructions import Followed, GatherInputs, ReadAhead, Source
from towline.coordinator.stores import Driver
from towline.host.tasks import Tasks, together
from towline.net.network import Network
from towline.protocol.base import Digest, Refusal
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import Snapshot
from towline.protocol.store import Hold
from towline.store.api import Reader, StoreError
from towline.store.client import StoreClient
from towline.store.tree import File, SubmitterPaths, Tree, put_tree, read_tree
from towline.store.tree_content import StoredContent

_JOBS_AT_ONCE = 8
_OUTPUTS_AHEAD = 16
_MOST_ENTRIES_AHEAD = 400_000  # about 200 MB. The oldest go first, since their jobs may never be gathered
_ENTRIES_PER_OUTPUT = 10  # what one takes besides its entries
_OUTPUTS_KEPT = 4  # the members of an ensemble all take from the same one


_Key = tuple[Digest, Digest | None]  # an output, and the inputs of its job


def _key_of(source: Source) -> _Key:
    return source.output.root, source.inputs.root if source.inputs.sites else None


def _entries_of(output: Output) -> int:
    return _ENTRIES_PER_OUTPUT + len(output.files.entries) + 2 * len(output.inputs.entries)


async def _read_output(store: StoreClient, source: Source) -> Output:
    """An output is whole without its inputs, which may have been destroyed."""
    files, sites = await _files_of(store.reader(source.output.sites), source.output.root), source.inputs.sites
    inputs = await read_tree(store.reader(sites), source.inputs.root) if sites else None
    return await asyncio.to_thread(lambda: Output.of(files, inputs).indexed())


async def _snapshot_at(reader: Reader, root: Digest) -> Snapshot:
    try:
        return msgspec.msgpack.decode(await reader.get_manifest(root), type=Snapshot)
    except msgspec.DecodeError as error:
        raise StoreError(f"invalid output: {error}", "invalid") from None


async def _files_of(reader: Reader, root: Digest) -> Tree:
    return await read_tree(reader, (await _snapshot_at(reader, root)).files)


async def _read_followed(store: StoreClient, job: Followed, top: bytes) -> Tracked:
    """`top` is the directory of the job that follows it."""

    async def read(tree: Stored) -> Tree:
        return await read_tree(store.reader(tree.sites), tree.root)

    result, put = None, {}
    if job.result:
        snapshot = await _snapshot_at(reader := store.reader(job.result.sites), job.result.root)
        result, put = await read_tree(reader, snapshot.files), snapshot.put
    if result and not job.inputs.sites:  # they are destroyed, so each of its files counts as one that it wrote
        return await asyncio.to_thread(Tracked.after, job.run, result, None, Tree([]))
    inputs, first = await read(job.inputs), None
    if job.first:
        first = await read(job.first) if job.first.sites else Tree([])
    if top and not inputs.paths:  # the first release did not record them
        directory = os.path.normpath(os.path.join(top, os.fsencode(job.directory)))
        inputs.paths = (result or inputs).paths = SubmitterPaths(directory, directory)
    tracked = await asyncio.to_thread(Tracked.after, job.run, inputs, result, first)
    await asyncio.to_thread(tracked.note_puts, job.run.job, put)
    if (point := job.branch_point) and point.sites:
        checkpoint = await _files_of(store.reader(point.sites), point.root)
        earlier = [
            await _files_of(store.reader(each.sites), each.root) if each else None for each in job.earlier_points
        ]
        await asyncio.to_thread(tracked.note_branch_points, job.run.job, checkpoint, earlier)
    return tracked


async def _follow(store: StoreClient, order: GatherInputs, content: StoredContent) -> Tree:
    """The job's inputs, with the changes of the jobs that it follows."""
    if order.submitter:
        own = await _read_followed(store, order.submitter, b"")
    else:
        submitted = await read_tree(store.reader(order.inputs.sites), order.inputs.root)
        if not order.followed:
            return submitted
        own = await asyncio.to_thread(Tracked, submitted, order.submitted_ns, order.received)
    jobs = sorted(order.followed, key=lambda each: not each.is_named)  # so that a side job wins no clash
    followed = {each.run.job for each in jobs}
    for start in range(0, len(jobs), _OUTPUTS_AHEAD):
        some = jobs[start : start + _OUTPUTS_AHEAD]
        others = await together(_read_followed(store, each, own.files.directory) for each in some)
        for job, other in zip(some, others, strict=True):
            earlier = [each for each in job.tries if each.run.job in fetched_tries(own, other)]
            if not all(job.earlier_points):  # only their own files show in which they have lines
                earlier += (each for each in jobs if each.run.job in job.run.parents)
            tries = {each.run.job: await _read_followed(store, each, own.files.directory) for each in earlier}
            merge = Merge(own, other, job.run, is_named=job.is_named, followed=followed, tries=tries).run()
            are_equal = None
            while files := await asyncio.to_thread(_next_to_compare, merge, are_equal):
                are_equal = await content.are_equal(*files)
            if other.files.paths and (other.files.paths.written or other.files.paths.written_files):
                await asyncio.to_thread(refuse_lacked_places, own, other)
    await asyncio.to_thread(own.forget_oldest, {each.run.job for each in (order.submitter, *jobs) if each})
    return await asyncio.to_thread(own.to_inputs)


def _is_member_apart(taken: dict[tuple[int, str], Source], source: Source, job: int) -> bool:
    other = taken.get((job, source.pattern))
    return bool(other and other.submission == source.submission and other.directory != source.directory)


def _next_to_compare(merge: Comparing[None], last_were_equal: bool | None) -> tuple[File, File] | None:
    try:
        return next(merge) if last_were_equal is None else merge.send(last_were_equal)
    except StopIteration:
        return None


@dataclass
class _Shared:
    """Among the jobs whose orders are equal. The first of them makes the tree, and the others wait for that."""

    deciding: object  # all of their orders that the tree depends on
    making: asyncio.Lock = field(default_factory=asyncio.Lock)
    made: Tree | Refusal | None = None


@dataclass
class _Line:
    """The jobs of one submission that are being gathered."""

    places: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(_JOBS_AT_ONCE))
    newest: _Shared | None = None

    def shared_by(self, order: GatherInputs) -> _Shared:
        deciding = order.inputs, order.sources, order.absent, order.submitter, order.followed, order.received
        if self.newest is None or self.newest.deciding != deciding:
            self.newest = _Shared(deciding)
        return self.newest


class Gathering:
    def __init__(self, network: Network, driver: Driver) -> None:
        self._network, self._driver = network, driver
        self._store: StoreClient | None = None
        self._tasks = Tasks(lambda error: driver.give_up(error) if isinstance(error, Exception) else None)
        self._turns = asyncio.Semaphore(_JOBS_AT_ONCE)
        self._outputs: OrderedDict[_Key, Output] = OrderedDict()
        self._ahead: OrderedDict[_Key, Output] = OrderedDict()
        self._ahead_entries, self._asked_ahead, self._turn_ahead = 0, set[_Key](), asyncio.Semaphore(2)
        self._reading = WeakValueDictionary[Digest, asyncio.Lock]()
        self._lines = WeakValueDictionary[str, _Line]()

    def carry_out(self, order: GatherInputs | ReadAhead) -> None:
        self._store = self._store or StoreClient(self._network)
        if isinstance(order, GatherInputs):
            self._tasks.start(self._run(self._store, order))
        elif (key := _key_of(order.source)) not in self._asked_ahead and key not in self._ahead:
            self._asked_ahead.add(key)
            self._tasks.start(self._read_ahead(self._store, order.source, key))

    async def _read_ahead(self, store: StoreClient, source: Source, key: _Key) -> None:
        """A gathering that overtakes it takes the key from `_asked_ahead`, and reads the output by itself."""
        with contextlib.suppress(StoreError, Refusal):
            async with self._turn_ahead:
                output = await _read_output(store, source) if key in self._asked_ahead else None
            if output and key in self._asked_ahead:
                self._ahead[key] = output
                self._ahead_entries += _entries_of(output)
        self._asked_ahead.discard(key)
        while self._ahead_entries > _MOST_ENTRIES_AHEAD:
            self._take_ahead(next(iter(self._ahead)))

    def _take_ahead(self, key: _Key) -> Output | None:
        self._asked_ahead.discard(key)
        if output := self._ahead.pop(key, None):
            self._ahead_entries -= _entries_of(output)
        return output

    async def close(self) -> None:
        await self._tasks.close()
        if self._store:
            await self._store.close()

    async def _run(self, store: StoreClient, order: GatherInputs) -> None:
        result: Gathered
        try:
            async with (line := self._lines.setdefault(order.submission, _Line())).places:
                result = await self._gather(store, order, line.shared_by(order))
        except (StoreError, Refusal) as error:
            result = error
        with contextlib.suppress(Refusal):  # the term is over
            self._driver.apply(lambda state: state.gathered(order.job, order.ticket, result))

    async def _gather(self, store: StoreClient, order: GatherInputs, shared: _Shared) -> Stored:
        async with shared.making:
            if shared.made is None:
                async with self._turns:
                    try:
                        shared.made = await self._tree_for(store, order)
                    except Refusal as refusal:
                        shared.made = refusal
                    else:
                        return await self._put(store, order, shared.made)
        if isinstance(shared.made, Refusal):
            raise Refusal(str(shared.made))
        async with self._turns:
            return await self._put(store, order, shared.made)

    async def _tree_for(self, store: StoreClient, order: GatherInputs) -> Tree:
        trees = [order.inputs, *(tree for source in order.sources for tree in (source.output, source.inputs))]
        for job in filter(None, (order.submitter, *order.followed)):
            trees += filter(None, (job.result, job.inputs))
        holders = dict.fromkeys(tuple(tree.sites) for tree in trees if tree.sites)
        content = StoredContent([store.reader(sites) for sites in holders])
        own, followed = await _follow(store, order, content), {each.run.job for each in order.followed}
        if not (order.sources or order.absent):
            return own
        join = await asyncio.to_thread(Join, own, lacks_givers=bool(order.absent), followed=followed)
        taken = {(int(each.job), each.pattern): each for each in order.sources}
        for start in range(0, len(order.sources), _OUTPUTS_AHEAD):
            sources = order.sources[start : start + _OUTPUTS_AHEAD]
            outputs = await together(self._output(store, source) for source in sources)
            for source, output in zip(sources, outputs, strict=True):
                giver, is_apart = f"job {source.job}", functools.partial(_is_member_apart, taken, source)
                await asyncio.to_thread(join.add, giver, output, source.pattern, source.directory, is_apart)
                await join.compare(content)
        for each in order.absent:
            await asyncio.to_thread(join.refuse_stale, f"job {each.jobs[0]}", each.pattern, each.directory)
        return await asyncio.to_thread(join.tree)

    async def _put(self, store: StoreClient, order: GatherInputs, tree: Tree) -> Stored:
        site = (await store.answering_first(order.sites))[0]
        writer = store.writer(site, Hold.of_upload(order.hold))
        root = await put_tree(writer, tree)
        await writer.sync()
        return Stored(root=root, sites=[site])

    async def _output(self, store: StoreClient, source: Source) -> Output:
        """Jobs that ask for one at the same time wait for the first to read it."""
        async with self._reading.setdefault(source.output.root, asyncio.Lock()):
            return await self._kept_or_read(store, source)

    async def _kept_or_read(self, store: StoreClient, source: Source) -> Output:
        if (output := self._outputs.get(key := _key_of(source))) is None:
            output = self._outputs[key] = self._take_ahead(key) or await _read_output(store, source)
            while len(self._outputs) > _OUTPUTS_KEPT:
                self._outputs.popitem(last=False)
        return output
