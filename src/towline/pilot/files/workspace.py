"""The working directory as a part of an incarnation on one node. docs/files.md says how it works."""

import asyncio
import contextlib
import errno
import fnmatch
import functools
import glob
import logging
import os
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from towline.host.heap import release_unused_memory
from towline.host.layouts.files import FIRST_FILES, MAX_FILES, OUTSIDE
from towline.host.native import NATIVE_DIR
from towline.host.tasks import Tasks
from towline.pilot.contracts import Frozen, NodeContext, RankSetup
from towline.pilot.directories import remove_tree
from towline.pilot.files.coherence.claims import Claims
from towline.pilot.files.coherence.content import Content
from towline.pilot.files.coherence.deadlocks import Deadlocks
from towline.pilot.files.coherence.exchange import MOST_EAGER_NODES, Exchange
from towline.pilot.files.coherence.hub import Grant, Note, Probe, Probed, Revoke, Share, Shared
from towline.pilot.files.coherence.locks import Locks
from towline.pilot.files.coherence.pipe_users import PipeUsers
from towline.pilot.files.coherence.token_holder import TokenHolder
from towline.pilot.files.coherence.unlinked import Unlinked
from towline.pilot.files.coherence.writable_mappings import WritableMappings
from towline.pilot.files.cuts.frozen import Cuts
from towline.pilot.files.cuts.last_set import versions_to_keep
from towline.pilot.files.cuts.layout import LaidOut, lay_out
from towline.pilot.files.cuts.parts import PART_VERSION, Facts
from towline.pilot.files.cuts.saved_files import SavedFiles, get_inputs, get_saved
from towline.pilot.files.errors import CannotFollow, LostWrite, Purged, Unseen, disk_is_full
from towline.pilot.files.outside.identities import Identities
from towline.pilot.files.outside.outside import Outside
from towline.pilot.files.outside.outside_inputs import NOT_DATA, OutsideInputs
from towline.pilot.files.outside.outside_locks import OutsideLocks
from towline.pilot.files.owner.dropping import Dropping
from towline.pilot.files.owner.looking import Looking
from towline.pilot.files.owner.made_scripts import made_scripts
from towline.pilot.files.owner.puts import Puts
from towline.pilot.files.replica.changes import (
    AboutHolding,
    Change,
    ChangesDisk,
    Claimed,
    CountAnew,
    Dropped,
    Found,
    OpensPipe,
    ProgramNews,
    ReadOutside,
    Recalled,
    Released,
    ShortOfRoom,
    SoughtInCell,
    SoughtInMemory,
    Stuck,
)
from towline.pilot.files.replica.counted_writes import CountedWrites
from towline.pilot.files.replica.file_table import FileTable
from towline.pilot.files.replica.inode_records import InodeRecords
from towline.pilot.files.replica.model import Inode
from towline.pilot.files.replica.mounts import COPY
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.watches import is_local
from towline.pilot.files.requests.content_requests import ContentRequests
from towline.pilot.files.requests.mending import Mending
from towline.pilot.files.requests.name_requests import lay_out_for
from towline.pilot.files.requests.outside_requests import OutsideRequests
from towline.pilot.files.requests.requests import Handlers, Kind, Requests
from towline.pilot.files.requests.room import Room
from towline.pilot.files.requests.running import Running
from towline.pilot.files.requests.turn_requests import TurnRequests
from towline.pilot.files.tracing import filters
from towline.pilot.files.tracing.glibc_calls import SYSTEMS_LOADER, GlibcCalls
from towline.pilot.files.tracing.glibc_messages import GlibcMessages
from towline.pilot.files.tracing.guard import Guard
from towline.pilot.files.tracing.raw_calls import RawCalls
from towline.pilot.files.tracing.raw_paths import Finder, RawPaths, Starter
from towline.pilot.files.tracing.tracer import Tracer
from towline.pilot.files.tracing.unobserved import is_code
from towline.protocol.base import Digest
from towline.protocol.gang import FilesStamp
from towline.protocol.levels import Since
from towline.protocol.software import SCRIPT_FILE
from towline.store.paged.names import FIRST_INPUT_ID, is_input
from towline.store.tree import Entry

log = logging.getLogger(__name__)

_FEW_FILES, _MANY_FILES = 100, 10_000
_LITTLE_BYTES = 16 << 20
_SMALL_BYTES, _SMALL_BYTES_ACROSS_SITES = 16 << 10, 1 << 10  # a file up to this size is sent to every node unasked


class Workspace:
    """Implements `Part`. `roots` and `cwd` are real paths on this node, which processes are not shown."""

    def __init__(self, context: NodeContext) -> None:
        self._context, self._ranks = context, list(context.launch.nodes[context.node].ranks)
        root = context.data_dir.resolve() / "files"
        root.mkdir(parents=True)
        self.roots: Mapping[str, Path] = {"job": root}
        self.cwd = root / "work"
        file_table = _make_file_table(context, root)
        tasks = self._tasks = Tasks(self._on_error)
        replica = self._replica = Replica(
            root, file_table, InodeRecords(context.launch.incarnation.epoch, context.node)
        )
        file_table.header.has_late_errors = not is_local(replica.root_fd)
        self._all_ask = filters.can_notify() and context.launch.level >= Since.DEFERRED_FILES
        replica.deferred.is_allowed = self._all_ask
        cuts = self._cuts = Cuts(context, replica, self._on_error)
        content = self._content = Content(context, replica, cuts.preserve, tasks)
        self.unread = content.unread
        exchange = self._exchange = Exchange(context, replica, content, cuts.preserve, tasks)
        self.looking, self.puts = Looking(replica, content, exchange), Puts(context, replica, content, cuts.sought)
        self.dropping = Dropping(context.launch.spec, replica, tasks)
        self._token = TokenHolder(replica, exchange, tasks)
        self._outside = Outside(context, root, exchange)
        replica.model.on_stand_in_changed = self._outside.on_link_changed
        self._identities = Identities(replica, self._outside)
        self._locks = Locks(replica, exchange, OutsideLocks(replica, self._identities), tasks)
        self._deadlocks = Deadlocks(replica, exchange)
        self._claims = Claims(replica, exchange)
        self._mappings = WritableMappings(context, replica, exchange, self._claims, content, cuts.preserve, tasks)
        self._pipe_users = PipeUsers(context, replica, exchange)
        self._inputs = OutsideInputs(context, exchange)
        self._unlinked = Unlinked(replica, exchange, self._on_forgotten)
        file_table.set_changeable(self._outside.changeable)
        self._glibc_calls, self._has_own_system = GlibcCalls(), False
        self._raw_calls = RawCalls(context, self._glibc_calls)
        self._raw_paths = RawPaths(replica, self._outside, self._inputs, self._raw_calls.admit, context.launch.level)
        self._restored_ids: Collection[int] = ()
        self.add_glibcs([SYSTEMS_LOADER])

        self._tracer = tracer = Tracer(context.run_dir, self._raw_paths, self._on_error)
        self._running = Running(replica, exchange)
        self._content_requests = ContentRequests(
            replica,
            exchange,
            self._claims,
            content,
            cuts,
            tracer,
            self._running,
            tasks,
            self._raw_calls,
            self._mappings,
        )
        self._mending = Mending(replica, exchange)
        handlers: Handlers = {
            Kind.LAY_OUT: functools.partial(lay_out_for, replica),
            **self._mending.handlers,
            **self._running.handlers,
            **self._pipe_users.handlers,
            **Room(replica, cuts, self._unlinked).handlers,
            **self._content_requests.handlers,
            **TurnRequests(file_table, self._token, self._locks, self._deadlocks).handlers,
            **OutsideRequests(replica, self._outside, self._inputs, self._identities).handlers,
        }
        messages, bring = (
            GlibcMessages(replica, self._token, self._content_requests.recall),
            self._content_requests.bring,
        )
        guard = Guard(replica, self._outside, self._raw_paths, self._raw_calls, tracer, messages, bring, tasks)
        self._requests = Requests(context, replica, exchange, guard, handlers, tasks)
        self._laying_out: asyncio.Future[LaidOut] | None = None
        self._closed = False
        self._reported: BaseException | None = None

    async def start(self, saved: Sequence[Digest] | None) -> None:
        """`saved` is a tree, then the parts that it was merged from. With the tree alone, scratch starts empty."""
        spec, replica = self._context.launch.spec, self._replica
        context = self._context
        files = await (get_saved(saved, context.reader) if saved else get_inputs(context.launch, context.reader))
        facts = files.facts
        replica.deferred.is_allowed &= files.tree.paths is not None  # or the library follows no link from outside
        self._inputs.fingerprints |= facts.outside
        self._identities.inherit(facts.outside_ids)
        for path in files.refused:
            self._outside.note_refused(path)
        for remark in files.remarks:
            context.note(remark)
        self._raw_calls.readmit(facts.raw_calls)
        self._outside.memory.abandoned.update(facts.abandoned_names)
        self._laying_out = asyncio.get_running_loop().run_in_executor(None, self._lay_out, files)
        try:
            laid = await asyncio.shield(self._laying_out)
            self._laying_out = None
        except CannotFollow as error:
            self._context.fail(str(error))
            raise
        for page in laid.pages:
            self._cuts.listing.add(page)
        replica.uses.directory = files.tree.paths.directory if files.tree.paths else b""
        replica.uses.keeps_reads = spec.queue is not None  # no other job has rivals
        replica.file_table.header.has_rivals = replica.uses.keeps_reads
        replica.uses.has_success_check = spec.success is not None
        replica.uses.script = context.run_dir / SCRIPT_FILE if spec.queue else None
        own_names = (SCRIPT_FILE, spec.queue.command, *spec.programs[0].argv) if spec.queue else ()
        replica.uses.script_names = {os.path.basename(os.fsencode(each)) for each in own_names} - {b""}
        replica.uses.read_earlier = set(files.tree.reads if saved else ())
        if saved and context.node == 0:
            replica.uses.looks, replica.uses.reads = dict(files.tree.looks), dict(files.tree.reads)
            replica.uses.sights = files.tree.sights or replica.uses.sights
            replica.model.counted = CountedWrites(facts.counted)
            self._pipe_users.first_slots = facts.pipe_slots
            replica.cleared.paths.update(files.tree.cleared)
            self._cuts.sought.earlier |= files.tree.sought
        if spec.restart_marker and context.node == 0:
            self._cuts.earlier = await versions_to_keep(context.launch, facts.earlier, files.entries, context.reader)
        self._content.start(laid.small_in_chunk)
        self._tasks.start(replica.idle.run())
        self._exchange.start(self._on_note, self._on_change)
        self._requests.listen(self._context.run_dir / "files.socket")
        self._tasks.start(self._unlinked.run())
        if context.launch.level >= Since.MENDED_NAMES:
            self._tasks.start(self._mending.run())

        ahead = (each for each in replica.missing if each not in self.unread.paths or each in laid.libraries)
        await self._content.bring_all(ahead if self._brings_all_at_once(laid) else laid.libraries)
        if spec.stdin:
            await self.expect_look(self.cwd / spec.stdin)
        for program in spec.programs:
            if program.source == "input":
                await self.materialize(self.cwd / program.executable)

    def _brings_all_at_once(self, laid: LaidOut) -> bool:
        """That is quicker for a few small files. Many are left until they are read, if all readers are sure to ask."""
        return laid.size_bytes <= _LITTLE_BYTES and (laid.count <= _FEW_FILES or not self._all_ask)

    def _lay_out(self, files: SavedFiles) -> LaidOut:
        context = self._context
        laid = lay_out(self._replica, files, (context.run_dir.top, context.data_dir, context.cache_dir, NATIVE_DIR))
        self._cuts.audit.note_laid_out(laid.directories)
        return laid

    def rank_setup(self, rank: int) -> RankSetup:
        scratch = self._replica.mounts.scratch
        env = {
            "TOWLINE_FILES": str(self._replica.root),
            "PWD": self._replica.mounts.working_directory,
            "TMPDIR": scratch,
            "TOWLINE_SCRATCH": scratch,
        }
        if "NUMBA_CACHE_DIR" not in self._context.launch.spec.env:  # numba fails if it can write no cache
            env["NUMBA_CACHE_DIR"] = f"{scratch}/numba-cache"
        return RankSetup(env=env, preload=[NATIVE_DIR / "libtowline-files.so"])

    def note_given(self, arguments: Sequence[str], env: Mapping[str, str]) -> None:
        """Of the batch script that starts on this node."""
        self._replica.uses.given = list(arguments), dict(env)

    def real_path(self, shown: bytes) -> Path | None:
        """Where an absolute path of the submitter's leads on this node, if that is among the job's files."""
        return self._replica.mounts.real_path(shown)

    def shown_path(self, real: bytes) -> bytes:
        return self._replica.mounts.shown_path(real)

    def own_link(self, shown: bytes) -> bytes | None:
        return self._replica.mounts.own_link(shown)

    def has_made(self, path: bytes) -> bool:
        """Whether it is a file in /dev/shm that one of the job's ranks has made."""
        return self._outside.has_made(path)

    async def check_owner(self, path: bytes, rank: int) -> None:
        """For a name in /dev/shm that the kernel or the loader is about to try for the rank."""
        if self._outside.memory.is_strict:
            await self._outside.memory.on_named(path, rank)

    async def expect_look(self, path: Path | None) -> None:
        """Before the proxy itself looks at a real path, or with None at any. A file may not be on the disk yet."""
        deferred = self._replica.deferred
        await (deferred.bring_path(bytes(path)) if path else deferred.bring_all())

    async def glob(self, pattern: str) -> list[str]:
        """The names that match, from the working directory. `**` matches any number of directories.

        An absolute pattern means what it does to the job's processes. It gives paths on this node, and only of what
        the job can have written.
        """
        if not os.path.isabs(pattern):
            return await self._glob_on_node(pattern)
        plain = pattern
        while glob.escape(plain) != plain:
            plain = os.path.dirname(plain)
        if real := self.real_path(os.fsencode(plain)):
            return await self._glob_on_node(glob.escape(str(real)) + pattern[len(plain) :])
        copies = await self._glob_on_node(glob.escape(f"{self.roots['job']}/{os.fsdecode(COPY)}") + pattern)
        outside = map(os.path.realpath, glob.glob(os.fsencode(pattern), recursive=True))
        return copies + [os.fsdecode(each) for each in outside if self._outside.is_named(each) or self.has_made(each)]

    async def _glob_on_node(self, pattern: str) -> list[str]:
        replica, (above, last) = self._replica, os.path.split(pattern)
        folders = os.path.join(pattern if last == "**" else above, ".")
        for folder in glob.glob(folders, root_dir=self.cwd, recursive=True):
            replica.drain()
            directory = None
            with contextlib.suppress(OSError):
                directory = replica.model.inodes.get(replica.id_of((self.cwd / folder).stat()) or 0)
            if directory:
                for name in fnmatch.filter(map(os.fsdecode, directory.children), last):
                    await replica.deferred.bring_name(directory.id, os.fsencode(name))
        return glob.glob(pattern, root_dir=self.cwd, recursive=True)

    async def materialize(self, path: Path) -> None:
        """Brings a file's present content to this node, for a reader that does not ask, such as the loader.

        Unless it is code, which nobody rewrites while it runs, it is then kept current, as a mapping needs.
        """
        await self.expect_look(path)
        await self._content_requests.bring_whole(bytes(path))
        if not is_code(bytes(path)):
            await self._content_requests.bring_whole(bytes(path), keep_current=True)

    async def expect_stores(self, path: Path) -> None:
        """Before a restored process gets its writable mapping of the file again."""
        await self.expect_look(path)
        if (file_id := self._replica.id_of(path.stat())) is not None:
            await self._content_requests.hold(file_id)

    async def compare_between_nodes(self, path: bytes) -> None:
        """For a site's file that a process reads. The job fails if another node has read other bytes there."""
        with contextlib.suppress(OSError):
            await self._inputs.check(path, os.path.normpath(path))

    async def admit_code(self, real: str, shown: str) -> None:
        """For a program or a library that is about to be loaded. See `RawCalls.admit`."""
        await self._raw_calls.admit(real, shown)

    def forget_ranks(self, ranks: Collection[int]) -> None:
        """For processes that have ended, and that no later cut will hold."""
        self._outside.memory.abandon(ranks)

    def follow_raw_calls(self, find: Finder, own_loaders: Sequence[bytes], start: Starter | None = None) -> None:
        """`own_loaders` are those that the job has brought."""
        self._raw_paths.find, self._raw_paths.start, self._has_own_system = find, start, bool(own_loaders)
        self.add_glibcs(own_loaders)

    def show_as_submitted(self, bundle: Path, entries: Mapping[str, Entry]) -> None:
        """Has `stat` show the bundle's files as its tree has them, and not as this node has made them."""
        self._identities.set_bundle(bundle, entries)

    def audit_software(self, find_lost: Callable[[], Awaitable[bytes | None]]) -> None:
        """`find_lost` names a file of the job's software that has gone from this node."""
        self._cuts.audit.find_lost_software = find_lost

    async def find_purged(self) -> str | None:
        """Says which of the job's files has been taken from this node, if any. A program may have failed for that."""
        try:
            await self._cuts.audit.check_names()
        except CannotFollow as error:  # any other kind is for the next cut to report
            return str(error) if isinstance(error, Purged) else None
        return None

    def add_glibcs(self, paths: Iterable[bytes]) -> None:
        """Takes note of the loaders and C libraries among these files, before processes that run on them start."""
        self._glibc_calls.add(paths)
        self._set_filters()

    def note_restored_ids(self, ids: Collection[int], *, is_other_account: bool = False) -> None:
        """Before the processes that the job knows by these ids are restored."""
        if is_other_account:
            self._raw_calls.note_other_account()
        self._restored_ids = ids
        self._set_filters()

    def _set_filters(self) -> None:
        loaders = self._glibc_calls.of_loaders() if self._context.launch.level >= Since.LOADER_FILTERS else None
        glibcs = self._glibc_calls.of_all() if loaders and self._has_own_system else None
        chosen = filters.filters(
            loaders,
            glibcs,
            self._restored_ids,
            watches_account=self._raw_calls.watches_account,
            defers_files=self._all_ask,
        )
        self._replica.file_table.set_filters(chosen)

    @contextlib.contextmanager
    def all_readable(self) -> Iterator[None]:
        """For while processes are restored: they may have files open that their modes no longer let anyone reach."""
        self._mappings.is_restoring = True
        with self._replica.modes.all_readable():
            yield
        self._mappings.is_restoring = False

    def locate(self, device: int, inode: int) -> Path | None:
        """A path that one of the job's files has now, though the name by which it was opened may be gone."""
        entry = self._replica.file_table.find(device, inode)
        if entry is None or entry.flags & OUTSIDE:
            return None
        self._exchange.flush()
        return self._replica.root / os.fsdecode(self._replica.model.path(entry.id))

    def inode_at(self, path: Path) -> Inode | None:
        """None if the file is not the job's."""
        status = path.stat()
        entry = self._replica.file_table.find(status.st_dev, status.st_ino)
        self._exchange.flush()
        return None if entry is None or entry.flags & OUTSIDE else self._replica.model.inodes.get(entry.id)

    def input_reads_ns(self, put: Collection[int] = ()) -> dict[int, int]:
        """When a process of this node, or any before the last restart, first read each input. By the inputs' ids.

        `put` has the ids of further files to tell of. One that has gone may have been read, if its content ever came.
        """
        replica = self._replica
        reads = {each: 0 for each in put if each not in replica.model.inodes and each not in self.unread.never_brought}
        logged = ((FIRST_INPUT_ID + index, time_ns) for index, time_ns in replica.uses.reads.items())
        reads |= {each: time_ns for each, time_ns in logged if each not in replica.model.inodes}  # since removed
        for inode in filter(None, map(replica.model.peek, (*filter(is_input, replica.model.inodes), *put))):
            shown = replica.attributes(inode.id) if replica.is_laid(inode.id) else None
            if inode.atime_ns != inode.btime_ns or (shown and shown.id == inode.id and shown.read_ns):
                reads[inode.id] = inode.atime_ns if inode.atime_ns != inode.btime_ns or not shown else shown.read_ns
        return reads

    async def made_scripts(self, most_bytes: int) -> list[str]:
        return await made_scripts(self._replica, self.looking, most_bytes)

    def read_outside(self) -> list[bytes]:
        """The paths of the site's data that any node has read."""
        return list(self._inputs.fingerprints)

    async def count_anew(self) -> None:
        """Returns once all that was written on this node so far belongs to an earlier period."""
        await self._mappings.log_all()
        self._exchange.flush(CountAnew(0))
        if self._context.node == 0:
            self._replica.model.counted.begin_anew()
        await self._exchange.settle()

    @property
    def changed_bytes(self) -> int:
        """How much of the files all nodes have written since the last cut."""
        self._exchange.flush()
        return self._replica.model.log.changed_bytes

    @property
    def counted(self) -> CountedWrites:
        """On the first node. Each `count_anew` of any node has begun a period."""
        return self._replica.model.counted

    async def flush(self) -> None:
        """Returns once every node sees all that was done on this one."""
        await self._exchange.settle()

    def stamp(self) -> FilesStamp:
        """To go with whatever a process here tells one on another node, other than through MPI."""
        return self._exchange.stamp()

    async def await_stamp(self, stamp: FilesStamp | None) -> None:
        """Returns once this node has every change that the stamp's sender could have seen."""
        if stamp:
            await self._exchange.await_stamp(stamp)

    def forget_stored(self) -> None:
        """Before a cut that must not build on this incarnation's earlier ones."""
        self._cuts.forget_stored()

    def may_have_been_signalled(self, since_s: float) -> bool:
        return self._tracer.missed_any_since(since_s)

    def prepare_output(self) -> None:
        """Before the final cut, when no process is left."""
        self._cuts.final = True

    def cut_status(self) -> str:
        return ""

    def may_cut(self, statuses: Sequence[str]) -> bool:
        return True

    async def settle(self) -> None:
        await self._mending.mend()
        await self._mappings.settle()
        await self._unlinked.begin_cut()
        await self._exchange.settle()

    async def freeze(self) -> Frozen:
        self._outside.memory.check(final=self._cuts.final)
        facts = Facts(PART_VERSION, self._identities.exceptions(), self._raw_calls.admitted)
        facts.abandoned_names = sorted(self._outside.memory.abandoned)
        facts.outside = self._inputs.fingerprints if self._context.node == 0 else {}
        facts.pipe_slots = dict(self._pipe_users.first_slots)
        frozen = self._cuts.freeze(self._unlinked.unwanted(), facts)
        try:
            await self._mappings.set_aside()
        except BaseException:
            frozen.discard()
            raise
        return frozen

    def thaw(self) -> None:
        self._unlinked.end_cut()
        self._mappings.thaw()

    async def close(self) -> None:
        if self._closed:
            return
        self._closed = True
        self._requests.close()
        await self._tasks.close()
        await self._exchange.close()
        self._content.close()
        self._cuts.audit.close()
        if self._laying_out:
            await asyncio.wait([self._laying_out])
        had_many_files = len(self._replica.slots) > _MANY_FILES
        self._replica.close()
        if had_many_files:
            self._replica.file_table.free_entries()
            release_unused_memory()
        (self._context.run_dir / "files.board").unlink(missing_ok=True)
        await asyncio.to_thread(remove_tree, self._replica.root)

    def _on_note(self, note: Note) -> None:
        match note:
            case Grant():
                self._token.on_grant(note)
            case Revoke():
                self._token.on_revoke()
            case Probe():
                self._locks.on_probe(note)
            case Probed():
                self._locks.on_probed(note)
            case Share():
                self._locks.on_share(note)
            case Shared():
                self._locks.on_shared(note)

    async def _on_change(self, change: Change, origin: int) -> None:
        if isinstance(change, Dropped):
            self._unlinked.on_dropped(change.id)
        elif isinstance(change, CountAnew) and self._context.node == 0:
            self._replica.model.counted.begin_anew()
        elif isinstance(change, ShortOfRoom):
            self._unlinked.hurry()
        elif isinstance(change, ProgramNews):
            self._running.on_news(change.news, change.id)
        elif isinstance(change, SoughtInMemory):
            self._outside.memory.on_sought(change, origin)
        elif isinstance(change, SoughtInCell):
            self._outside.cell_search.on_sought(change, origin)
        elif isinstance(change, Found):
            self._outside.questions.on_found(change)
        elif isinstance(change, ChangesDisk):
            self._outside.disks.on_change(change, origin)
        elif isinstance(change, ReadOutside):
            self._inputs.compare(change)
        elif isinstance(change, AboutHolding):
            await self._mappings.on_change(change, origin)
        elif isinstance(change, OpensPipe):
            self._pipe_users.on_change(change)
        elif isinstance(change, Stuck):
            self._deadlocks.on_stuck(change, origin)
        elif isinstance(change, Claimed | Recalled | Released):
            await self._claims.on_change(change, origin)

    def _on_forgotten(self, file_id: int) -> None:
        self._claims.forget(file_id)
        self._content.forget(file_id)
        self._locks.forget(file_id)
        self._running.forget(file_id)
        self._pipe_users.forget(file_id)

    def _on_error(self, error: BaseException) -> None:
        if self._closed or error is self._reported:
            return
        self._reported = error
        if isinstance(error, Unseen) and self._replica.file_table.names.torn:
            self._context.break_off("a process was killed while it changed a name in the working directory")
        elif isinstance(error, LostWrite):
            self._context.blame_disk(str(error))
            self._context.break_off(str(error))
        elif isinstance(error, Purged):
            self._context.break_off(str(error))
        elif isinstance(error, CannotFollow):
            self._context.fail(str(error))
        elif isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT):
            self._context.break_off(disk_is_full(self._replica.root))
        else:
            log.error("the working directory failed", exc_info=error)
            self._context.break_off(f"the working directory failed: {error!r}")


def _make_file_table(context: NodeContext, root: Path) -> FileTable:
    """Processes reach the table and the proxy's socket through links in the job's directory."""
    alone = len(context.launch.nodes) == 1
    most_files = MAX_FILES if context.launch.level >= Since.MORE_FILES else FIRST_FILES
    path, epoch = context.run_dir / "files.board", context.launch.incarnation.epoch
    file_table = FileTable(path.unchecked, root, epoch, alone=alone, most_files=most_files)
    spans_sites = len({node.endpoint.site for node in context.launch.nodes}) > 1
    if 1 < len(context.launch.nodes) <= MOST_EAGER_NODES:
        file_table.header.small_bytes = _SMALL_BYTES_ACROSS_SITES if spans_sites else _SMALL_BYTES
    not_data = b"\0".join(NOT_DATA)
    file_table.header.not_data[: len(not_data)] = not_data
    for name in ("board", "socket"):
        (root / f".{name}").symlink_to(context.run_dir.top.resolve() / f"files.{name}")
    return file_table
