"""Answers a process that needs a file's content to be on this node, current, or set aside for a cut."""

import contextlib
import os
import re

from towline.host.layouts.files import HELD, HELD_ELSEWHERE, MAPPED
from towline.host.tasks import Tasks
from towline.pilot.files.coherence.claims import Claims
from towline.pilot.files.coherence.content import Content
from towline.pilot.files.coherence.evicting import Evicting
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.coherence.writable_mappings import WritableMappings
from towline.pilot.files.cuts.frozen import Cuts
from towline.pilot.files.errors import MadeWritable, Unseen
from towline.pilot.files.replica.audit import check_file
from towline.pilot.files.replica.processes import shared_mappings
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.spans import END
from towline.pilot.files.requests.requests import Handlers, Kind, Request
from towline.pilot.files.requests.running import Running
from towline.pilot.files.tracing.raw_calls import RawCalls
from towline.pilot.files.tracing.tracer import Tracer
from towline.pilot.files.tracing.unobserved import interpreter_of, is_code, reads_by_itself
from towline.pilot.files.tracing.unwatched import Unwatched

_MOST_INTERPRETERS = 6  # scripts that name scripts, as far as Linux follows them, and then a loader
_OWN_DESCRIPTORS = re.compile(rb"^/(dev|proc/self|proc/thread-self)/fd/")


class ContentRequests:
    def __init__(
        self,
        replica: Replica,
        exchange: Exchange,
        claims: Claims,
        content: Content,
        cuts: Cuts,
        tracer: Tracer,
        running: Running,
        tasks: Tasks,
        raw_calls: RawCalls,
        mappings: WritableMappings,
    ) -> None:
        self._mappings = mappings
        self._replica, self._exchange, self._claims = replica, exchange, claims
        self._content, self._cuts, self._tracer, self._running = content, cuts, tracer, running
        self._unwatched, self._raw_calls = Unwatched(replica, claims, content, tasks), raw_calls
        self._header, self._evicting = replica.file_table.header, Evicting(replica)
        self.handlers: Handlers = {
            Kind.RECALL: lambda request: self.recall(request.file_id),
            Kind.HOLD: lambda request: self.hold(request.file_id),
            Kind.LOOK_AT_HELD: self._look_at_held,
            Kind.FETCH: lambda request: self._fetch(request.file_id, request.start, request.end, request.thread),
            Kind.PRESERVE: self._before_overwriting,
            Kind.MAP: lambda request: self._keep_current(request.file_id),
            Kind.EXECUTE: self._execute,
            Kind.UNWATCHED: self._go_unwatched,
            Kind.MAKE_WRITABLE: self._make_writable,
            Kind.UNSEEN: self._check,
            Kind.COUNT_BLOCKS: self._count_blocks,
        }

    async def recall(self, file_id: int) -> None:
        """Returns once no other node can change the file without saying so."""
        await self._mappings.recall(file_id)
        await self._claims.recall(file_id)

    async def hold(self, file_id: int) -> int | None:
        self._evicting.keep(file_id)
        return await self._mappings.hold(file_id)

    async def _look_at_held(self, request: Request) -> int:
        await self._mappings.look(request.file_id, request.start, request.end)
        return int(self._header.epoch)

    async def _go_unwatched(self, _: Request) -> int:
        self._raw_calls.note_no_listener()
        await self._unwatched.prepare()
        return int(self._header.epoch)

    async def _check(self, request: Request) -> None:
        """The process has found a file that is not as the log left it."""
        if not request.file_id:
            raise Unseen(request.given_path, "created")
        await check_file(self._replica, request.file_id)
        await self._exchange.settle()  # messages do not wait for the changes that the check has made

    async def _count_blocks(self, request: Request) -> int:
        """One more than the file's allocated bytes."""
        with self._replica.pinned(request.file_id):
            async with self._replica.entry(request.file_id).lock:
                self._replica.drain()
                inode = self._replica.model.inodes[request.file_id]
                if self._replica.entry(inode.id).flags & (HELD | HELD_ELSEWHERE):  # any hole may have been stored into
                    return inode.size + 1
                allocated_bytes = inode.count_allocated()
                self._replica.attributes(inode.id).may_have_holes = inode.may_have_holes
        return allocated_bytes + 1

    async def _make_writable(self, request: Request) -> int:
        """For `mprotect` of a range in which one of the job's files may be mapped."""
        replica, root = self._replica, bytes(self._replica.root)
        for start, end, inode, path in shared_mappings(b"/proc/%d" % request.thread, root):
            if start < request.end and request.start < end:
                entry = replica.file_table.find(os.fstat(replica.root_fd).st_dev, inode)
                file_id = int(entry.id) if entry and entry.id in replica.slots else None
                if file_id and self._mappings.is_allowed:
                    while not await self._mappings.keep_for_mprotect(file_id):
                        if error := await self.hold(file_id):
                            return error
                    continue
                replica.fault = MadeWritable(replica.model.path(file_id) if file_id else path[len(root) + 1 :])
                self._cuts.on_error(replica.fault)
        return int(self._header.epoch)

    async def _execute(self, request: Request) -> int:
        await self._prepare_to_execute(request.real_path, request.thread, preloaded=bool(request.detail))
        return int(self._header.epoch)

    async def _fetch(self, file_id: int, start: int, end: int, thread: int) -> int:
        with self._replica.pinned(file_id):
            await self._content.unread.note_reader(file_id, thread)
            await self._content.bring(file_id, start, end)
            await self._evicting.note_fetched(file_id)
            entry = self._replica.entry(file_id)
            if (missing := self._replica.missing.get(file_id)) and file_id not in self._replica.always_asked_for:
                self._replica.file_table.show_present(entry, missing.gap_at(start), (start, end))
            return int(entry.version)

    async def _before_overwriting(self, request: Request) -> int:
        """`detail` is 1 if other nodes may still need the bytes. It is added to the stamp, which may then be 0."""
        with self._replica.pinned(request.file_id):
            if request.detail:
                await self._exchange.wait_until_fetched(request.file_id, request.start, request.end)
            return await self._preserve(request.file_id, request.start, request.end) + request.detail

    async def _preserve(self, file_id: int, start: int, end: int) -> int:
        cut: int = self._header.cut
        with self._replica.pinned(file_id):
            await self._cuts.preserve(file_id, start, end)
            entry = self._replica.entry(file_id)
            async with entry.lock:
                entry.safe_cut = self._header.cut
                entry.safe_from, entry.safe_to = self._cuts.safe_range(file_id, start)
        return cut

    async def bring_whole(self, path: bytes, *, keep_current: bool = False) -> None:
        """For a reader that does not ask. Does nothing for a file that is not the job's."""
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            if (file_id := self._replica.id_of(os.stat(path))) is not None:
                self._evicting.keep(file_id)
                self._replica.uses.note_read(file_id)
                await self.bring(file_id, keep_current)
                self._running.note_brought(file_id, path)

    async def bring(self, file_id: int, keep_current: bool) -> None:
        if keep_current:
            await self._keep_current(file_id)
        await (self._mappings.recall(file_id) if keep_current else self._mappings.look(file_id, 0, END))
        await self._claims.recall(file_id)
        self._content.unread.note_asked_for(file_id)
        await self._content.bring(file_id)
        await self._evicting.note_fetched(file_id)

    async def _keep_current(self, file_id: int) -> None:
        """For a file that is mapped, and so is read without any call."""
        if self._header.alone or self._replica.entry(file_id).flags & MAPPED:
            return
        with self._replica.pinned(file_id):
            await self._claims.forbid(file_id)
            self._replica.entry(file_id).flags |= MAPPED

    async def _prepare_to_execute(self, path: bytes, thread: int, *, preloaded: bool) -> None:
        await self.bring_whole(path)
        for _ in range(_MOST_INTERPRETERS):
            preloaded = preloaded and not reads_by_itself(path)
            if not preloaded or (interpreter := interpreter_of(path)) is None:
                break
            is_script = not is_code(path)
            with contextlib.suppress(OSError):  # the process has gone, or the call is about to fail by itself
                path = _as_found_by(thread, interpreter)
                await self.bring_whole(path)
            if not is_script:
                break
        if not preloaded:
            self._content.unread.has_unseen_readers = True
            await self._replica.deferred.bring_all()
            await self._mappings.look_at_all_elsewhere()
        if not preloaded and (self._replica.missing or self._claims.any_foreign):
            for file_id in list(self._replica.model.inodes):
                await self._claims.recall(file_id)
            await self._content.bring_all(self._replica.missing)
        if not preloaded and self._replica.mounts.paths:
            await self._tracer.follow(thread)


def _as_found_by(thread: int, path: bytes) -> bytes:
    """A path by which this process reaches what the kernel finds for another."""
    return os.path.join(b"/proc/%d/cwd" % thread, _OWN_DESCRIPTORS.sub(b"/proc/%d/fd/" % thread, path))
