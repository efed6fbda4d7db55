"""Carries out the state's instructions about `--deliver`. No file's content passes through here."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.delivery.deliveries import Slimmed
from towline.coordinator.state.instructions import DeliverFiles, SlimOutput
from towline.coordinator.stores import Driver
from towline.host.tasks import Tasks, together
from towline.net.network import Network
from towline.protocol.base import Refusal
from towline.protocol.delivery import Delivered, DeliveredFile, Round
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import decode_snapshot
from towline.protocol.store import Hold
from towline.store.admin import StoreAdmin
from towline.store.api import StoreError
from towline.store.client import StoreClient
from towline.store.in_place import data_ranges, extents_in_place, is_in_place
from towline.store.manifest import load_manifest
from towline.store.tree import File, Tree, put_tree, read_tree

_OUTPUTS_AT_ONCE = 4


def problem_of(error: StoreError | Refusal, *, is_of_output: bool) -> str:
    """No checkpoint is kept for the sake of a round, so a slow round may find its own collected. That is no loss."""
    if error.code == "lost" and not is_of_output:
        return f"the checkpoint that was being read has gone, as when newer ones replace it; it tries again ({error})"
    return str(error)


class Delivering:
    def __init__(self, network: Network, admin: StoreAdmin, driver: Driver) -> None:
        self._network, self._admin, self._driver = network, admin, driver
        self._store: StoreClient | None = None
        self._tasks = Tasks(lambda error: driver.give_up(error) if isinstance(error, Exception) else None)
        self._turns = asyncio.Semaphore(_OUTPUTS_AT_ONCE)

    def carry_out(self, order: DeliverFiles | SlimOutput) -> None:
        self._tasks.start(self._deliver(order) if isinstance(order, DeliverFiles) else self._slim(order))

    async def close(self) -> None:
        await self._tasks.close()
        if self._store:
            await self._store.close()

    def _report(self, change: Callable[[Coordinator], None]) -> None:
        with contextlib.suppress(Refusal):  # the term is over
            self._driver.apply(change)

    async def _deliver(self, order: DeliverFiles) -> None:
        async def deliver(one: Round) -> Delivered:
            try:
                await self._driver.replicated()  # what reaches the user must still count if this disk is lost
                return await self._admin.deliver(one)
            except (StoreError, Refusal) as error:
                return Delivered(problem=problem_of(error, is_of_output=one.is_of_output))

        results = await together(map(deliver, order.rounds))
        self._report(lambda state: state.deliveries.delivered(order.job, order.ticket, results))

    async def _slim(self, order: SlimOutput) -> None:
        self._store = self._store or StoreClient(self._network)
        result: Slimmed
        try:
            async with self._turns:
                result = await _store_slim_output(self._store, order)
        except StoreError as error:
            result = error
        except Refusal as refusal:
            result = StoreError(str(refusal))
        self._report(lambda state: state.deliveries.slimmed(order.job, order.ticket, result))


async def _store_slim_output(store: StoreClient, order: SlimOutput) -> Stored | None:
    if not (delivered := await store.list_delivered(order.targets, order.output.root, order.taken)):
        return None
    reader = store.reader(order.output.sites)
    root = await load_manifest(reader.get, order.output.root)
    snapshot = decode_snapshot("the output", root.payload)
    tree = await read_tree(reader, old_files := snapshot.files)
    if not await asyncio.to_thread(_name_in_place, tree, delivered, set(snapshot.read_back)):
        return None
    site = (await store.answering_first(order.sites))[0]
    writer = store.writer(site, Hold.of_upload(order.hold))
    snapshot.files = await put_tree(writer, tree)
    manifests = [snapshot.files if each == old_files else each for each in root.manifests]
    slim = await writer.put_manifest(msgspec.msgpack.encode(snapshot), manifests=manifests)
    await writer.sync()
    return Stored(root=slim, sites=[site])


def _name_in_place(tree: Tree, delivered: list[DeliveredFile], read_back: set[bytes]) -> bool:
    """Returns whether it has changed the tree. A file that is partly in place already is named by its newest copy."""
    copies, has_changed = {copy.path: copy for copy in delivered}, False
    for index, file in enumerate(tree.entries):
        if isinstance(file, File) and (copy := copies.get(file.path)):
            must_stay = file.path in read_back or (bool(tree.origins) and tree.origins[index] >= 0)
            if not must_stay or any(is_in_place(extent.chunk) for extent in file.extents):
                file.extents, has_changed = extents_in_place(copy, data_ranges(file)), True
    return has_changed
