"""What may be changed outside the job's directory. Nothing there rolls back or moves, so the answer is: very little."""

import contextlib
import errno
import os
import re
from pathlib import Path

from towline.pilot.contracts import NodeContext
from towline.pilot.files.changes import RefusedInCache, Semaphore
from towline.pilot.files.errors import readable
from towline.pilot.files.exchange import Exchange
from towline.pilot.files.model import TOPS
from towline.pilot.image.node_objects import NodeObjects, is_shared_memory
from towline.protocol.jobs import WRITABLE_VARIABLE
from towline.protocol.levels import LEVEL
from towline.protocol.software import CACHES_FOLDER, KNOWN_CACHE, MACHINES_PATH

_KERNEL = (b"/dev/", b"/proc/", b"/sys/")
_SHARED_MEMORY = b"/dev/shm/"
# Any other file that the job makes in shared memory is for one rank alone, since it moves with that rank's image.
_SHARED_BY_RANKS = (b"sem.", b"mpich", b"__KMP", b"pym-", b"ucx")
_SEMAPHORES, _PYTHON_SEMAPHORES = b"/dev/shm/sem.", b"/dev/shm/sem.mp-"  # Python's have random names
_MOST_SEMAPHORES = 10_000
_ANY_CACHE = re.compile(rb"/(__pycache__|\.cache|\.config|var/cache|compiled/v\d+\.\d+)(/|$)")
_MOST_REFUSED = 5


def command_words(thread: int) -> list[bytes]:
    with contextlib.suppress(OSError):  # it has gone
        return Path(f"/proc/{thread}/cmdline").read_bytes().split(b"\0")
    return [b""]


def program_names(thread: int) -> set[bytes]:
    with contextlib.suppress(OSError):  # it has gone
        return {os.path.basename(command_words(thread)[0]), Path(f"/proc/{thread}/comm").read_bytes().strip()}
    return set()


def two_ranks_use(path: bytes) -> str:
    return (
        f"two ranks use {readable(path)}, but a move may put them on different nodes. Keep the file in $TMPDIR, which"
        " all ranks share."
    )


class Outside:
    def __init__(self, context: NodeContext, root: Path, exchange: Exchange) -> None:
        self._fail, self._exchange, self._root = context.fail, exchange, bytes(root) + b"/"
        writable = [str(context.run_dir), *context.launch.spec.env.get(WRITABLE_VARIABLE, "").split(":")]
        self._writable = tuple(os.fsencode(os.path.realpath(path)).rstrip(b"/") + b"/" for path in writable if path)
        as_given = (os.fsencode(os.path.normpath(path)).rstrip(b"/") + b"/" for path in writable if path)
        self._named_as_given = (*self._writable, *as_given)  # the submitter's links may differ from this node's
        self._copies = re.compile(rb"^%b/bundle-\w+/root(?=/)" % re.escape(bytes(context.cache_dir.resolve())))
        self._objects, self._first_rank = NodeObjects(context.run_dir), context.launch.nodes[context.node].ranks[0]
        self._semaphores: dict[bytes, int] = {}  # the node that made each
        self._is_strict = context.launch.level >= LEVEL
        self.refused: list[bytes] = []  # the first paths below caches that the job could not change, on any node

    @property
    def changeable(self) -> tuple[bytes, ...]:
        """Where the job may change names."""
        return *self._writable, _SHARED_MEMORY

    def is_inside(self, real_path: bytes) -> bool:
        return real_path.startswith(tuple(self._root + top + b"/" for top in TOPS.values()))

    def is_compared(self, real_path: bytes) -> bool:
        """Whether what is read there must be the same on every node."""
        return not self.is_inside(real_path) and not self.is_named(real_path)

    def judge(
        self, real_path: bytes, *, certain: bool = True, rank: int | None = None, is_file: bool = True, thread: int = 0
    ) -> int:
        """The error for a call that changes the path, or 0. Not `certain`: it only opens it for reading and writing."""
        if self.is_one_ranks(real_path):
            rank = self._first_rank if rank is None else rank
            if is_file and not os.path.lexists(real_path):
                self._objects.note_made(rank, real_path)
            if self._objects.has_made(rank, real_path):
                return 0
            self.check_reader(real_path, rank)
        if real_path.startswith(self._root):
            real_path = b"../" + real_path.removeprefix(self._root)
        elif self._allows(real_path):
            return 0
        real_path, is_brought = self._copies.subn(b"", real_path)
        if not (is_brought or is_file or real_path.startswith(b"../")) and CACHES_FOLDER.fullmatch(
            os.fsdecode(real_path)
        ):
            return 0  # only the next call shows whether a known cache is being made, or a place for a result
        if not certain or self._may_do_without(real_path):
            return errno.EROFS
        if is_brought:
            self._fail(
                f"the program tried to change {readable(real_path)}, which is outside its working directory. It went"
                " with the job, and is read-only. Link to it from the input directory, or copy it to $TMPDIR."
            )
        else:
            self._fail(
                f"the program tried to change {readable(real_path)}, which is outside its working directory and would"
                " not survive a restart. Use a relative path, or $TMPDIR for scratch files. If it does no harm that"
                f" changes there are repeated or left behind, name the directory in --env {WRITABLE_VARIABLE}=DIR."
            )
        return errno.EROFS

    def _may_do_without(self, path: bytes) -> bool:
        """The owner of a known cache does. Anything else may be a result, whose loss a script may not notice."""
        if self._is_strict:
            return bool(KNOWN_CACHE.fullmatch(os.fsdecode(path)))
        if not (_ANY_CACHE.search(path) or (path + b"/").startswith(self._named_as_given)):
            return False
        if not MACHINES_PATH.fullmatch(os.fsdecode(path)) and self.on_refused(path):
            self._exchange.flush(RefusedInCache(0, path))
        return True

    def on_refused(self, path: bytes) -> bool:
        """Returns whether the path is noted now."""
        if is_new := path not in self.refused and len(self.refused) < _MOST_REFUSED:
            self.refused.append(path)
        return is_new

    @property
    def remark(self) -> str:
        if not self.refused:
            return ""
        return (
            f"the program could not write {', '.join(map(readable, self.refused))}, since caches outside its working"
            " directory are read-only, as is what went with the job. If that matters, use a relative path, or for a"
            f" cache at the site --env {WRITABLE_VARIABLE}=DIR."
        )

    def judge_nameless(self, directory: bytes) -> int:
        """The error for making a file with no name there, or 0. It is made among the job's own files in any case."""
        return (
            errno.EROFS if _ANY_CACHE.search(self._copies.sub(b"", directory)) and not self.is_named(directory) else 0
        )

    def is_one_ranks(self, real_path: bytes) -> bool:
        name = os.path.basename(real_path)
        return is_shared_memory(real_path) and not name.startswith(_SHARED_BY_RANKS) and not self.is_named(real_path)

    def has_made(self, real_path: bytes) -> bool:
        return self.is_one_ranks(real_path) and self._objects.has_made(None, real_path)

    def check_reader(self, real_path: bytes, rank: int | None) -> None:
        if rank is None or not self.is_one_ranks(real_path) or self._objects.has_made(rank, real_path):
            return
        if self._objects.has_made(None, real_path):
            self._fail(two_ranks_use(real_path))

    def is_named(self, real_path: bytes) -> bool:
        """Whether the job has said that what happens there does no harm."""
        return (real_path + b"/").startswith(self._writable)

    def is_below_named(self, real_path: bytes) -> bool:
        """As `is_named`, but neither for such a directory itself nor in the run directory."""
        return real_path != b"/" and real_path.startswith(self._writable[1:])

    def _allows(self, real_path: bytes) -> bool:
        if self.is_named(real_path):
            return True
        if real_path.startswith(_SEMAPHORES) and not real_path.startswith(_PYTHON_SEMAPHORES):
            if real_path not in self._semaphores:
                self._exchange.flush(Semaphore(0, real_path))
            self.on_semaphore(real_path, self._exchange.node)
        if real_path.startswith(_SHARED_MEMORY):
            return real_path.removeprefix(_SHARED_MEMORY).startswith(_SHARED_BY_RANKS)
        return real_path.startswith(_KERNEL)

    def on_semaphore(self, path: bytes, node: int) -> None:
        if self._semaphores.setdefault(path, node) != node:
            self._fail(
                f"ranks on two nodes use the named semaphore /{readable(path.removeprefix(_SEMAPHORES))}, which cannot"
                " span nodes. Lock a file in the working directory instead."
            )
        if len(self._semaphores) > _MOST_SEMAPHORES:
            del self._semaphores[next(iter(self._semaphores))]

    def refuse_unknown(self) -> None:
        self._fail(
            "a process changes a file without going through the C library, and this node does not let Towline see"
            " which. The usual causes are a statically linked or Go program, and raw system calls."
        )

    def refuse_killed(self) -> None:
        self._fail(
            "a process was killed by SIGSYS. Towline stops 32-bit programs in this way, and on kernels before 5.8 any"
            " that use a path without going through the C library. There a statically linked or Go program may only"
            " read, and only if the node allows ptrace. Use a dynamically linked 64-bit program, or another site."
        )
