"""What may be changed outside the job's directory. Nothing there rolls back or moves, so the answer is: very little."""

import contextlib
import errno
import os
import re
from pathlib import Path

from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.errors import readable
from towline.pilot.files.outside.cell_search import CellSearch
from towline.pilot.files.outside.own_disks import OwnDisks
from towline.pilot.files.outside.questions import Questions
from towline.pilot.files.outside.shared_memory import SharedMemory, is_always_allowed
from towline.pilot.files.outside.system_v_keys import SystemVKeys
from towline.protocol.jobs import WRITABLE_VARIABLE
from towline.protocol.levels import Since
from towline.protocol.software import CACHES_FOLDER, KNOWN_CACHE, LISTINGS, SPARE_SCRIPT, UNLISTED
from towline.store.paged.names import TOPS

_KERNEL = (b"/dev/", b"/proc/", b"/sys/")
_SHARED_MEMORY = b"/dev/shm/"
_OPTIONAL_IN_MEMORY = re.compile(rb"/dev/shm/joblib_memmapping_\w+")  # its maker then turns to $TMPDIR
_STAND_INS = re.compile(os.fsencode(f"^({re.escape(LISTINGS)}|{re.escape(UNLISTED)})(?=/)"))
_ANY_CACHE = re.compile(rb"/(__pycache__|\.cache|\.config|var/cache|compiled/v\d+\.\d+)(/|$)")


def program_names(thread: int) -> set[bytes]:
    with contextlib.suppress(OSError):  # it has gone
        called = Path(f"/proc/{thread}/cmdline").read_bytes().partition(b"\0")[0]
        return {os.path.basename(called), Path(f"/proc/{thread}/comm").read_bytes().strip()}
    return set()


class Outside:
    def __init__(self, context: NodeContext, root: Path, exchange: Exchange) -> None:
        self._fail, self._note, self._root = context.fail, context.note, bytes(root) + b"/"
        writable = [str(context.run_dir.top), *context.launch.spec.env.get(WRITABLE_VARIABLE, "").split(":")]
        self._writable = tuple(os.fsencode(os.path.realpath(path)).rstrip(b"/") + b"/" for path in writable if path)
        as_given = (os.fsencode(os.path.normpath(path)).rstrip(b"/") + b"/" for path in writable if path)
        self._named_as_given = (*self._writable, *as_given)  # the submitter's links may differ from this node's
        self._copies = re.compile(rb"^%b/bundle-\w+/root(?=/)" % re.escape(bytes(context.cache_dir.resolve())))
        spool, script = map(re.escape, os.path.split(bytes(context.run_dir.top.resolve() / SPARE_SCRIPT)))
        self._beside_script = re.compile(
            rb"%b/(?!(%b|sed\w{6})$)(?=[^/]*[^/.])" % (spool, script)
        )  # `sed -i` may edit it
        self._first_rank = context.launch.nodes[context.node].ranks[0]
        self._fence, self._site = context.fence, context.launch.nodes[context.node].endpoint.site
        self.on_node, self.is_of_another_process = context.fence.on_node, context.fence.is_of_another_process
        self.questions = Questions(exchange)
        self.memory = SharedMemory(context, self.questions, self.is_named)
        self.cell_search = CellSearch(context, root, self.questions)
        self.system_v_keys = SystemVKeys(context)
        self.disks = OwnDisks(context, exchange)
        self._is_strict = context.launch.level >= Since.NO_DROPPED_WRITES

    @property
    def changeable(self) -> tuple[bytes, ...]:
        """Where the job may change names."""
        return *self._writable, _SHARED_MEMORY

    def is_inside(self, real_path: bytes) -> bool:
        return real_path.startswith(tuple(self._root + top + b"/" for top in TOPS.values()))

    def as_submitted(self, real_path: bytes) -> bytes:
        """The submitter's path, if this is the node's copy of something that the job has brought."""
        path, is_brought = self._copies.subn(b"", real_path)
        return _STAND_INS.sub(b"", path) if is_brought else path

    def is_compared(self, real_path: bytes) -> bool:
        """Whether what is read there must be the same on every node."""
        return not self.is_inside(real_path) and not self.is_named(real_path)

    async def judge(
        self, real_path: bytes, *, certain: bool = True, rank: int | None = None, is_file: bool = True
    ) -> int:
        """The error for a call that changes the path, or 0. Not `certain`: it only opens it for reading and writing."""
        if self._is_strict and (beside := self._beside_script.match(real_path)):
            self._fail(
                f"the program tried to write {readable(real_path[beside.end() :])} beside its batch script, where it"
                " would be lost. The script runs from a temporary folder, since it was submitted without a file, or its"
                " file has changed since. Write below $SLURM_SUBMIT_DIR or $PBS_O_WORKDIR."
            )
            return errno.EROFS
        if await self.memory.may_change(real_path, self._first_rank if rank is None else rank, is_file=is_file):
            return 0
        if self._fence.is_up and (error := self._judge_fenced(real_path, certain)):
            return error
        if real_path.startswith(self._root):
            real_path = b"../" + real_path.removeprefix(self._root)
        elif self._allows(real_path):
            if (real_path + b"/").startswith(self._writable[1:]):  # the first is the run directory
                await self.disks.before_change(real_path)
            return 0
        real_path, is_brought = self._copies.subn(b"", real_path)
        makes_real_folder = not (is_brought or is_file or real_path.startswith(b"../"))
        if makes_real_folder and CACHES_FOLDER.fullmatch(os.fsdecode(real_path)):
            return 0  # only the next call shows whether a known cache is being made, or a place for a result
        if not certain or KNOWN_CACHE.fullmatch(os.fsdecode(real_path)):  # its owner does without
            return errno.EROFS
        if _OPTIONAL_IN_MEMORY.fullmatch(real_path):
            return errno.EROFS
        if self._is_only_noted(real_path):
            self.note_refused(real_path)
            return errno.EROFS
        if is_brought and not self._fence.obstacle(os.fsdecode(real_path)):  # else it may be a hidden place's stand-in
            self._fail(
                f"the program tried to change {readable(real_path)}, which is outside its working directory. It went"
                " with the job, and is read-only. Name its directory with --writes DIR, or copy it to $TMPDIR."
            )
        else:
            self._fail(
                f"the program tried to change {readable(real_path)}, which is outside its working directory and would"
                " not survive a restart. Name its directory with --writes DIR, or use $TMPDIR for scratch files. If it"
                " does no harm that changes there are repeated or left behind, name the directory in"
                f" --env {WRITABLE_VARIABLE}=DIR."
            )
        return errno.EROFS

    def _judge_fenced(self, path: bytes, certain: bool) -> int:
        """Behind a fence all is read-only, so a process also asks about changes that would fail without it."""
        if self._fence.may_write(path) or path.startswith(self._root):
            return 0
        if not os.access(path if os.path.exists(path) else os.path.dirname(path), os.W_OK):
            return errno.EROFS
        if not self._allows(path):
            return 0
        if certain and self.is_named(path):
            self._fail(
                f"the program tried to change {readable(path)}. The deployment has several users, so"
                f" {WRITABLE_VARIABLE} makes writable only what the operator lists in `writable` under"
                f" [sites.{self._site}] in deployment.toml. Use a relative path, or $TMPDIR for scratch files."
            )
        return errno.EROFS

    def _is_only_noted(self, path: bytes) -> bool:
        """Whether an earlier release started the job, and let it go on after such a change had failed."""
        return not self._is_strict and (bool(_ANY_CACHE.search(path)) or (path + b"/").startswith(self._named_as_given))

    def note_refused(self, path: bytes) -> None:
        self._note(
            f"the program could not write {readable(path)}, since caches outside its working directory are read-only,"
            " as is what went with the job. If that matters, use a relative path, or for a cache at the site"
            f" --env {WRITABLE_VARIABLE}=DIR."
        )

    def on_link_changed(self, path: bytes) -> None:
        """The job has written to a file that it made as a hard link to one outside, and that is only a copy."""
        tell = self._fail if self._is_strict else self._note
        tell(
            f"the program changed {readable(path)}, which it had made as a hard link to a file outside its working"
            " directory. Such a file cannot change. Use cp if it is not meant to, and otherwise link to it from the"
            " input directory."
        )

    def judge_nameless(self, directory: bytes) -> int:
        """The error for making a file with no name there, or 0. It is made among the job's own files in any case."""
        is_cache = _ANY_CACHE.search(self._copies.sub(b"", directory))
        return errno.EROFS if is_cache and not self.is_named(directory) else 0

    def has_made(self, real_path: bytes) -> bool:
        return self.memory.owner_here(real_path) is not None

    def is_named(self, real_path: bytes) -> bool:
        """Whether the job has said that what happens there does no harm."""
        return (real_path + b"/").startswith(self._writable)

    def _allows(self, real_path: bytes) -> bool:
        if self.is_named(real_path):
            return True
        return is_always_allowed(real_path) if real_path.startswith(_SHARED_MEMORY) else real_path.startswith(_KERNEL)

    def refuse_unknown(self) -> None:
        self._fail(
            "a process changes a file without going through the C library, and this node does not let Towline see"
            " which. The usual causes are a statically linked or Go program, and raw system calls."
        )

    def refuse_look_at_replaced(self) -> None:
        self._fail(
            "a process asked about /proc/PID/exe of a running program whose file had been replaced or removed, which"
            " Towline cannot answer. Ask with `kill -0`, or leave the file in place while the program runs."
        )

    def refuse_killed(self) -> None:
        self._fail(
            "a process was killed by SIGSYS. Towline stops 32-bit programs in this way, and on kernels before 5.8 any"
            " that use a path without going through the C library. There a statically linked or Go program may only"
            " read, and only if the node allows ptrace. Use a dynamically linked 64-bit program, or another site."
        )
