"""Fills the memory of a moving job's large ranks before its cut has a root.

1. An old node sends each such rank's image to the next one as soon as it has put that rank's pages.
2. The next node starts a restorer, maps the image's large private memory that needs no file, and fills that from the
   chunks that it reads ahead. Everything else waits for the root.
3. The restore takes the restorer over only if the root's image describes the very same process. It then checks all of
   the memory against the root's checksum, as always.

A head start only saves time. After any trouble it is dropped, and the restore fetches its chunks again.
"""

import asyncio
import contextlib
import logging
import mmap
import os
from collections.abc import Callable, Mapping
from concurrent.futures import Executor
from dataclasses import dataclass, field

import msgspec

from towline.host.tasks import Tasks
from towline.pilot.contracts import NodeContext, Pages
from towline.pilot.image import rebuild, records
from towline.pilot.image.address_space import MAP_GROWSDOWN
from towline.pilot.image.filling import WINDOWS_FD, Encoded, Windows
from towline.pilot.image.pagemap import Stretch
from towline.pilot.image.rank_parent import RankParent
from towline.pilot.image.records import CannotRestore, RankImage
from towline.pilot.image.restorers import Restorer, stack_bytes_of, start_restorers
from towline.pilot.image.tasks import to_the_end
from towline.pilot.process.remote_process import RemoteProcess
from towline.protocol.gang import ComingImage
from towline.store.api import Data

log = logging.getLogger(__name__)

LEAST_BYTES = 32 << 20  # of a rank's memory. Less is filled in about the time that a restorer takes to start
_LEAST_MAPPING_BYTES = _MOST_IMAGE_BYTES = 1 << 20


def to_announce(image: RankImage, memory_bytes: int) -> bytes | None:
    """Not for a rank of several processes, since those are forked from each other."""
    if memory_bytes < LEAST_BYTES or len(image.processes) != 1 or image.exit_status is not None:
        return None
    return payload if len(payload := msgspec.msgpack.encode(image)) <= _MOST_IMAGE_BYTES else None


def _can_be_filled_early(mapping: records.Mapping) -> bool:
    is_private = mapping.source is None and mapping.unnamed is None and not mapping.flags & mmap.MAP_SHARED
    is_large = mapping.filled and mapping.size_bytes >= _LEAST_MAPPING_BYTES
    return is_private and is_large and not mapping.flags & MAP_GROWSDOWN


@dataclass
class HeadStart:
    image: RankImage
    restorer: Restorer
    cores: set[int]  # that the restorer had before it was bound
    filling: Encoded
    mapped: list[Stretch]
    filled: set[int] = field(default_factory=set)  # indices of the filling's chunks

    def fill(self, index: int, chunk: Data) -> None:
        self.filling.fill(index, chunk)
        self.filled.add(index)

    def unbind(self) -> bool:
        """False if the restorer has died."""
        with contextlib.suppress(OSError):
            if not self.restorer.ending.done():
                os.sched_setaffinity(self.restorer.remote.pid, self.cores)
                return True
        return False


class HeadStarts:
    def __init__(self, context: NodeContext, rank_parent: RankParent, threads: Executor) -> None:
        self._context, self._rank_parent, self._threads = context, rank_parent, threads
        self._begun: dict[int, HeadStart] = {}  # by rank
        self._tasks = Tasks(lambda error: log.error("a rank could not be filled early", exc_info=error))
        self._windows: Windows | None = None
        self._is_over = False

    def begin(self, pages: Pages, bind: Callable[[int, int], None]) -> None:
        """`bind` takes a slot and a pid."""

        async def begin_each() -> None:
            while coming := await pages.next_image():
                self._tasks.start(self._fill(pages, coming, bind))
            self._is_over = True  # the launch goes on without restoring anything here
            for rank in list(self._begun):
                self._drop(rank)

        self._tasks.start(begin_each())

    async def end(self, images: Mapping[int, RankImage]) -> dict[int, HeadStart]:
        """Gives the caller those that suit these images, and drops the others. No new one begins afterwards."""
        await self._tasks.close()
        for rank, head_start in list(self._begun.items()):
            image, early = images.get(rank), head_start.image
            is_same = image and (image.processes, image.exit_status) == (early.processes, None)
            if not (is_same and head_start.unbind()):
                self._drop(rank)
        suitable, self._begun, self._windows = self._begun, {}, None
        return suitable

    def _drop(self, rank: int) -> None:
        if head_start := self._begun.pop(rank, None):
            head_start.restorer.remote.dismiss()

    async def _fill(self, pages: Pages, coming: ComingImage, bind: Callable[[int, int], None]) -> None:
        """No step is cancelled half-way, or a restorer that nobody knows of could be left among the ranks."""
        loop = asyncio.get_running_loop()
        try:
            await to_the_end(self._start(coming, bind))
            if not (head_start := self._begun.get(coming.process)):
                return
            for index, size_bytes in head_start.filling.chunks_within(head_start.mapped).items():
                if (chunk := await pages.take_early(head_start.filling.chunks[index], size_bytes)) is not None:
                    await to_the_end(loop.run_in_executor(self._threads, head_start.fill, index, chunk))
                    del chunk  # the next may be long in coming
        except (OSError, CannotRestore) as error:
            log.info("process %d is filled only once its checkpoint is known: %s", coming.process, error)
            self._drop(coming.process)

    async def _start(self, coming: ComingImage, bind: Callable[[int, int], None]) -> None:
        image, windows = records.decode(coming.payload, RankImage), self._windows or Windows()
        self._windows = windows
        [restorer] = await start_restorers(self._rank_parent, 1, stack_bytes_of(image), self._threads)
        with contextlib.ExitStack() as unless_begun:
            unless_begun.callback(restorer.remote.dismiss)
            cores = os.sched_getaffinity(restorer.remote.pid)
            bind(coming.slot, restorer.remote.pid)
            mapped = await asyncio.get_running_loop().run_in_executor(
                self._threads, self._map, restorer.remote, image, windows
            )
            if not self._is_over:
                self._begun[coming.process] = HeadStart(image, restorer, cores, *mapped)
                unless_begun.pop_all()

    def _map(self, remote: RemoteProcess, image: RankImage, windows: Windows) -> tuple[Encoded, list[Stretch]]:
        state = image.processes[0].state
        assert state and state.memory
        mappings = list(filter(_can_be_filled_early, state.mappings))
        filling, part = Encoded(remote, state.memory, windows), msgspec.structs.replace(state, mappings=mappings)
        rebuild.move_channel(remote)
        rebuild.map_memory(remote, part, filling, lambda place: place.path, (), (), self._context.fence)
        remote.give(windows.buffer.fd, WINDOWS_FD)
        return filling, [(each.start, each.start + each.size_bytes) for each in mappings]
