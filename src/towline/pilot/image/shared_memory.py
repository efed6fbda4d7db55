"""Who owns each name in the node's /dev/shm, where other jobs and people keep files too.

- Each incarnation has a directory that all of the account's proxies on the host can see, and locks it while it lives.
  Its notes (node_objects.py) lie there.
- A name belongs to the incarnation that has begun, and that noted it last. A name that none has noted is a person's.
- A restored file gets its name only when the incarnation begins, since the one before may still be running here.
- A name is removed only by its owner, by a later incarnation of that job, or to make way once the owner has died.
- A fenced incarnation has a /dev/shm of its own, so it keeps that directory to itself. Its notes lie in the run
  directory, where its processes may write.
"""

import contextlib
import fcntl
import hashlib
import os
import random
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from towline.pilot.contracts import NodeContext
from towline.pilot.directories import MEMORY_PATH, account_directory, remove_tree, try_lock
from towline.pilot.image.records import CannotRestore, NameInUse
from towline.pilot.process.node_objects import NOTES, SHARED_MEMORY_DIR, NodeObjects
from towline.pilot.process.other_jobs import BEGUN, JOB
from towline.pilot.run_directory import RunPath

_MOST_TIDIED = 8
_LOCK_TRIES, _LOCK_RETRY_S = 500, 0.002


@dataclass(frozen=True)
class _Owner:
    directory: Path
    is_alive: bool
    note: RunPath
    noted_ns: int


@dataclass(frozen=True)
class _Restored:
    draft: bytes
    paths: Sequence[bytes]
    may_go_unnamed: bool


class SharedMemoryNames:
    def __init__(self, context: NodeContext) -> None:
        launch = self._launch = context.launch
        job = (context.home and context.home.path, launch.incarnation.job, launch.spec.inputs)
        self._job = hashlib.blake2s(ascii(job).encode(), digest_size=8).hexdigest()
        self._fence, self._on_node = context.fence, context.fence.on_node
        self._all = (context.data_dir if self._fence.is_up else account_directory(MEMORY_PATH)) / "names"
        self._all.mkdir(exist_ok=True)
        with self._turn():
            self._own = Path(tempfile.mkdtemp(prefix=f"{self._job}-", dir=self._all))
            self._lock = os.open(self._own, os.O_RDONLY)
            fcntl.flock(self._lock, fcntl.LOCK_EX)
        (self._own / JOB).symlink_to(launch.incarnation.job)
        above_notes = context.run_dir if self._fence.is_up else RunPath(self._own)
        (above_notes / NOTES).mkdir(exist_ok=True)
        if not self._fence.is_up:
            (context.run_dir / NOTES).symlink_to(self._own / NOTES)
        self._objects = NodeObjects(above_notes, self._fence)
        self._restored: list[_Restored] = []
        self._has_begun = self._is_closed = False

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        """The wait is limited, since a queue may have suspended the proxy whose turn it is."""
        for _ in range(_LOCK_TRIES):
            if (lock := try_lock(self._all)) is not None:
                break
            time.sleep(_LOCK_RETRY_S)
        try:
            yield
        finally:
            if lock is not None:
                os.close(lock)

    def _owners(self, *, is_needed: bool = True) -> dict[bytes, _Owner]:
        """Also removes the directories of dead incarnations that own nothing.

        Unless the answer `is_needed`, it does only that, to a few. Otherwise each of a node's hundreds of small jobs
        would look at all the others, and one at a time.
        """
        names = os.listdir(self._all)
        names = names if is_needed else random.sample(names, min(len(names), _MOST_TIDIED))
        owners: dict[bytes, _Owner] = {}
        dead = set()
        for directory in map(self._all.joinpath, names):
            with contextlib.suppress(FileNotFoundError):
                if (lock := try_lock(directory)) is not None:
                    os.close(lock)
                    dead.add(directory)
                objects = self._objects if directory == self._own else NodeObjects(RunPath(directory), self._fence)
                for note, path in objects.made() if (directory / BEGUN).is_symlink() else ():
                    with contextlib.suppress(FileNotFoundError):
                        owner = _Owner(directory, lock is None, note, note.lstat().st_mtime_ns)
                        if path not in owners or owners[path].noted_ns < owner.noted_ns:
                            owners[path] = owner
        for directory in dead - {owner.directory for owner in owners.values()}:
            remove_tree(directory)
        return owners if is_needed else {}

    def _is_predecessor(self, owner: _Owner) -> bool:
        with contextlib.suppress(FileNotFoundError):
            if owner.directory.name.startswith(self._job):
                return not owner.is_alive or int(os.readlink(owner.directory / BEGUN)) < self._launch.incarnation.epoch
        return False

    def _is_free(self, path: bytes, owner: _Owner | None) -> bool:
        return not owner.is_alive or self._is_predecessor(owner) if owner else not os.path.lexists(self._on_node(path))

    def _check(self, owners: dict[bytes, _Owner]) -> None:
        wanted: set[bytes] = set()
        for file in self._restored:
            for path in () if file.may_go_unnamed else file.paths:
                if path in wanted or not self._is_free(path, owners.get(path)):
                    is_another_jobs = path in owners and not owners[path].directory.name.startswith(self._job)
                    raise (NameInUse if is_another_jobs else CannotRestore)(
                        f"{os.fsdecode(path)} moves with a rank of the job, but on this node that name is taken. Give"
                        " the file a name that no other rank, job or person uses, or keep it in $TMPDIR"
                    )
                wanted.add(path)

    def make_again(self, rank: int, paths: Sequence[bytes], *, may_go_unnamed: bool) -> BinaryIO:
        """An empty file that will have these names. With `may_go_unnamed`, it does without those that are taken."""
        fd, draft = tempfile.mkstemp(dir=self._on_node(SHARED_MEMORY_DIR) if self._fence.is_up else bytes(self._own))
        self._restored.append(_Restored(draft, paths, may_go_unnamed))
        for path in paths:
            self._objects.note_made(rank, path)
        return open(fd, "r+b")

    def check_names_are_free(self) -> None:
        if self._restored:
            with self._turn():
                self._check(self._owners())

    def begin(self) -> None:
        """Call it before any process runs. Raises CannotRestore if a restored file's name is taken."""
        if self._has_begun:
            return
        with self._turn():
            has_predecessor = sum(name.startswith(self._job) for name in os.listdir(self._all)) > 1
            self._check(owners := self._owners(is_needed=has_predecessor or bool(self._restored)))
            wanted = {path for file in self._restored for path in file.paths}
            for path, owner in owners.items():
                if self._is_predecessor(owner) or (path in wanted and not owner.is_alive):
                    _remove(self._on_node(path), owner.note)
            for note, path in self._objects.made():  # those that exist by now are somebody else's
                note.unlink()
                wanted.discard(path)
            for file in self._restored:
                _name(file.draft, [self._on_node(path) for path in file.paths if path in wanted])
            for note, _ in self._objects.made():
                note.touch()
            (self._own / BEGUN).symlink_to(str(self._launch.incarnation.epoch))
        self._has_begun = True

    def close(self) -> None:
        """Call it once the processes are dead, so that a later incarnation finds only what its checkpoint holds."""
        if self._is_closed:
            return
        self._has_begun = self._is_closed = True
        with self._turn():
            for path, owner in self._owners(is_needed=bool(self._objects.made())).items():
                if owner.directory == self._own:
                    _remove(self._on_node(path), owner.note)
            remove_tree(self._own)
        os.close(self._lock)


def _remove(path: bytes, note: RunPath) -> None:
    with contextlib.suppress(OSError):
        os.unlink(path)
    with contextlib.suppress(OSError):
        note.unlink()


def _name(draft: bytes, paths: Sequence[bytes]) -> None:
    """It is renamed, so that /proc shows the name for what the processes have open."""
    for path in paths[1:]:
        os.link(draft, path)
    if paths:
        os.rename(draft, paths[0])
    else:
        os.unlink(draft)
