"""Stores the inputs of a job that takes files from other jobs' outputs.

It reads content only to compare two files for one path.
"""

import asyncio
import contextlib
from collections import OrderedDict
from weakref import WeakValueDictionary

import msgspec

from towline.coordinator.state.dependencies import Gathered
from towline.coordinator.state.instructions import GatherInputs, Source
from towline.coordinator.stores import Driver
from towline.host.tasks import Tasks, together
from towline.net.network import Network
from towline.protocol.base import Digest, Refusal
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import Snapshot
from towline.protocol.store import Hold
from towline.store.api import Reader, StoreError
from towline.store.client import StoreClient
from towline.store.tree import Tree, put_tree, read_tree
from towline.store.tree_content import StoredContent
from towline.store.tree_join import Join, Output
from towline.store.tree_namespace import Namespace

_JOBS_AT_ONCE = 8
_OUTPUTS_AHEAD = 16
_OUTPUTS_KEPT = 4  # the members of an ensemble all take from the same one


async def _files_of(reader: Reader, root: Digest) -> Tree:
    try:
        snapshot = msgspec.msgpack.decode(await reader.get_manifest(root), type=Snapshot)
    except msgspec.DecodeError as error:
        raise StoreError(f"invalid output: {error}", "invalid") from None
    return await read_tree(reader, snapshot.files)


class Gathering:
    def __init__(self, network: Network, driver: Driver) -> None:
        self._network, self._driver = network, driver
        self._store: StoreClient | None = None
        self._tasks = Tasks(lambda error: driver.give_up(error) if isinstance(error, Exception) else None)
        self._turns = asyncio.Semaphore(_JOBS_AT_ONCE)
        self._outputs: OrderedDict[tuple[Digest, Digest | None], Output] = OrderedDict()  # by output and inputs
        self._reading = WeakValueDictionary[Digest, asyncio.Lock]()

    def carry_out(self, order: GatherInputs) -> None:
        self._store = self._store or StoreClient(self._network)
        self._tasks.start(self._run(self._store, order))

    async def close(self) -> None:
        await self._tasks.close()
        if self._store:
            await self._store.close()

    async def _run(self, store: StoreClient, order: GatherInputs) -> None:
        result: Gathered
        try:
            async with self._turns:
                result = await self._gather(store, order)
        except (StoreError, Refusal) as error:
            result = error
        with contextlib.suppress(Refusal):  # the term is over
            self._driver.apply(lambda state: state.gathered(order.job, order.ticket, result))

    async def _gather(self, store: StoreClient, order: GatherInputs) -> Stored:
        read = _files_of if order.is_an_output else read_tree
        join = await asyncio.to_thread(Join, await read(store.reader(order.inputs.sites), order.inputs.root))
        trees = [order.inputs, *(tree for source in order.sources for tree in (source.output, source.inputs))]
        holders = dict.fromkeys(tuple(tree.sites) for tree in trees if tree.sites)
        content = StoredContent([store.reader(sites) for sites in holders])
        for start in range(0, len(order.sources), _OUTPUTS_AHEAD):
            sources = order.sources[start : start + _OUTPUTS_AHEAD]
            outputs = await together(self._output(store, source) for source in sources)
            for source, output in zip(sources, outputs, strict=True):
                await asyncio.to_thread(join.add, f"job {source.job}", output, source.pattern, source.directory)
                await join.compare(content)
        for each in order.absent:
            await asyncio.to_thread(join.refuse_stale, f"job {each.jobs[0]}", each.pattern, each.directory)
        site = (await store.answering_first(order.sites))[0]
        writer = store.writer(site, Hold.of_upload(order.hold))
        root = await put_tree(writer, await asyncio.to_thread(join.tree))
        await writer.sync()
        return Stored(root=root, sites=[site])

    async def _output(self, store: StoreClient, source: Source) -> Output:
        """Jobs that ask for one at the same time wait for the first to read it."""
        async with self._reading.setdefault(source.output.root, asyncio.Lock()):
            return await self._kept_or_read(store, source)

    async def _kept_or_read(self, store: StoreClient, source: Source) -> Output:
        stored, sites = source.output, source.inputs.sites
        if (output := self._outputs.get(key := (stored.root, source.inputs.root if sites else None))) is None:
            files = await asyncio.to_thread(Namespace, await _files_of(store.reader(stored.sites), stored.root))
            # An output is whole without its inputs, which may have been destroyed.
            inputs = await read_tree(store.reader(sites), source.inputs.root) if sites else Tree([])
            output = self._outputs[key] = Output(files, inputs, knows_inputs=bool(sites))
            while len(self._outputs) > _OUTPUTS_KEPT:
                self._outputs.popitem(last=False)
        return output
