"""Carries out a plan once its drafts are filled. Each path is checked again, since the user may have changed it."""

import contextlib
import errno
import filecmp
import itertools
import mmap
import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

import msgspec

from towline.client.fetching.plan import FileStep, Plan, Planner, Way, draft_name
from towline.client.fetching.record import Written
from towline.client.fetching.transfer import copy_range, naming, opened
from towline.host.removal import remove_tree
from towline.protocol.base import Refusal
from towline.store.tree import MAX_NAME_BYTES, Directory, File, Symlink
from towline.store.tree_out import FILE_MODE_BITS, write_all
from towline.store.tree_scan import DRAFT_NAME

_DIRECTORY_MODE_BITS = 0o3777
_BLOCK_BYTES = 4 << 20


def _lstat(real: bytes) -> os.stat_result | None:
    try:
        return os.lstat(real)
    except (FileNotFoundError, NotADirectoryError):
        return None


class Commit:
    def __init__(self, planner: Planner, plan: Plan) -> None:
        self._planner, self._plan, self._record = planner, plan, planner.record
        self._unlocked: dict[bytes, int] = {}  # directories that were read-only, with their modes
        self._made: set[bytes] = set()
        # By draft: a temporary hard link to a file that is changed in place, whose old name may be removed first.
        self._carried: dict[bytes, bytes] = {}
        self._changed: set[tuple[int, int]] = set()  # inodes that were changed in place, and so look edited
        self.set_aside: list[Path] = []

    @property
    def draft_directories(self) -> set[bytes]:
        links = (link.path for link in self._plan.links)
        return {os.path.dirname(path) for path in (*links, *(step.draft for step in self._plan.files))}

    def prepare(self) -> None:
        """Makes the directories that nothing is in the way of, so that drafts can lie beside their files."""
        found, ready = self._plan.found, set()
        for directory in self._plan.directories:
            real, status = directory.path, found[directory.path]
            if os.path.dirname(real) in found and os.path.dirname(real) not in ready:
                continue
            with naming(real):
                if status is None or stat.S_ISDIR(status.st_mode):
                    self._make_directory(real)
                    ready.add(real)
        for step in self._plan.files:
            if (parent := os.path.dirname(step.names[0])) in ready:
                step.draft = parent + b"/" + os.path.basename(step.draft)
            if step.way is Way.IN_PLACE and step.old and step.old.path not in step.names:
                self._carry(step, step.old)

    def _carry(self, step: FileStep, old: File) -> None:
        name = os.path.dirname(step.draft) + b"/" + draft_name(step.draft)
        try:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(name)
            os.link(old.path, name, follow_symlinks=False)
            self._carried[step.draft] = name
        except OSError:  # another file system, or one without hard links
            step.way, step.needed = Way.NEW, step.file.extents

    def remove_drafts(self, directories: set[bytes], *, keep_own: bool) -> None:
        own = {step.draft for step in self._plan.files} | set(self._carried.values()) if keep_own else set()
        for directory in directories:
            with contextlib.suppress(OSError):
                for name in filter(DRAFT_NAME.fullmatch, os.listdir(directory)):
                    if (real := os.path.join(directory, name)) not in own and real not in self._planner.wanted:
                        os.unlink(real)

    def drop_used_drafts(self) -> None:
        """Call this after the record is saved. Until then, the drafts are needed to tell what has been appended."""
        for name in (*self._carried.values(), *(step.draft for step in self._plan.files if step.way is not Way.NEW)):
            with contextlib.suppress(OSError):
                os.unlink(name)

    def run(self) -> None:
        plan = self._plan
        for step in plan.files:
            if step.way is Way.IN_PLACE and step.old:
                self._check_unchanged(step, step.old)
        for real in plan.removals:
            with naming(real):
                self._remove(real)
        for directory in plan.directories:
            with naming(directory.path):
                self._make_directory(directory.path)
        for step in plan.files:
            with naming(step.names[0]):
                self._put_file(step)
            if step.append_from is not None:
                self._record.appended.setdefault(step.names[0], {})[self._planner.job] = step.file.size_bytes
        for link in plan.links:
            with naming(link.path):
                self._put_link(link)
        for directory in reversed(plan.directories):
            with contextlib.suppress(PermissionError):  # another user's, in a shared project
                self._finish_directory(directory)

    def relock(self) -> None:
        for real, mode in reversed(self._unlocked.items()):
            with contextlib.suppress(OSError):
                os.chmod(real, mode)

    def _check_unchanged(self, step: FileStep, old: File) -> None:
        status, planned = _lstat(self._carried.get(step.draft, old.path)), self._plan.found[old.path]
        if not (status and planned) or (status.st_size, status.st_mtime_ns) != (planned.st_size, planned.st_mtime_ns):
            raise Refusal(f"{os.fsdecode(old.path)} changed while it was being fetched", "changed_meanwhile")

    def _unlock(self, directory: bytes) -> None:
        if not os.access(directory, os.R_OK | os.W_OK | os.X_OK):
            mode = stat.S_IMODE(os.lstat(directory).st_mode)
            with contextlib.suppress(PermissionError):
                os.chmod(directory, mode | 0o700)
                self._unlocked[directory] = mode

    def _remove(self, real: bytes) -> None:
        """Removes the path, unless the user has changed it since submission or it is a directory that is not empty."""
        if (status := _lstat(real)) is None:
            return
        if os.path.dirname(real) in self._planner.sent:
            self._unlock(os.path.dirname(real))
        if stat.S_ISDIR(status.st_mode) and isinstance(self._planner.sent[real].entry, Directory):
            with contextlib.suppress(OSError):
                os.rmdir(real)
                self._unlocked.pop(real, None)
        elif self._planner.known(real, status):
            os.unlink(real)
            self._record.written.pop(real, None)

    def _is_ours(self, real: bytes, status: os.stat_result) -> bool:
        is_changed_here = real in self._planner.sent and (status.st_dev, status.st_ino) in self._changed
        return is_changed_here or self._planner.known(real, status) is not None

    def _make_room(self, real: bytes, status: os.stat_result | None) -> None:
        """Afterwards there is nothing at the path, or something that may be replaced by renaming."""
        if status is None or self._is_ours(real, status):
            return
        if stat.S_ISDIR(status.st_mode) and (not os.listdir(real) or self._planner.holds_only_fetched(real)):
            return remove_tree(os.fsdecode(real))
        directory, name = os.path.split(real)
        endings = (f".yours{number or ''}".encode() for number in itertools.count())
        names = (os.path.join(directory, name[: MAX_NAME_BYTES - len(ending)] + ending) for ending in endings)
        free = next(each for each in names if not os.path.lexists(each) and each not in self._planner.wanted)
        os.rename(real, free)
        self.set_aside.append(Path(os.fsdecode(free)))

    def _make_directory(self, real: bytes) -> None:
        status = _lstat(real)
        if status and stat.S_ISDIR(status.st_mode):
            return self._unlock(real)
        self._make_room(real, status)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(real)
        self._record.written.pop(real, None)
        os.mkdir(real, 0o700)
        self._made.add(real)
        self._record.directories.add(real)

    def _finish_directory(self, directory: Directory) -> None:
        """Sets the directory's mode and time. A submitted directory keeps whichever of them the job did not change."""
        real, sent, before = directory.path, self._planner.sent.get(directory.path), self._plan.found[directory.path]
        mode, mtime_ns = directory.mode & _DIRECTORY_MODE_BITS, directory.mtime_ns
        if real not in self._made and before and sent and isinstance(sent.entry, Directory):
            mode = stat.S_IMODE(before.st_mode) if directory.mode == sent.entry.mode else mode
            mtime_ns = before.st_mtime_ns if directory.mtime_ns == sent.entry.mtime_ns else mtime_ns
        elif not self._planner.updates:
            # Keep the set-group-ID bit inherited from a shared project's folder.
            mode |= os.lstat(real).st_mode & stat.S_ISGID
        self._unlocked.pop(real, None)
        if stat.S_IMODE(os.lstat(real).st_mode) != mode:
            os.chmod(real, mode)
        os.utime(real, ns=(mtime_ns, mtime_ns))

    def _put_file(self, step: FileStep) -> None:
        file, first = step.file, step.names[0]
        if step.way is Way.APPEND:
            _append(step)
            return self._note(file, first, is_merged=True)
        inode = step.draft
        if step.way is Way.IN_PLACE:
            assert step.old
            inode = self._carried.get(step.draft, step.old.path)
            _change_in_place(step, step.old, inode)
            self._changed.add(((status := os.lstat(inode)).st_dev, status.st_ino))
        elif self._is_equal(first, step.draft):
            inode = first
        if inode != first or step.way is not Way.NEW:
            _set_attributes(inode, file, step.old if step.way is Way.IN_PLACE else None)
        if len(step.names) == 1 and inode == step.draft:
            self._replace(first, inode)
        else:
            for name in step.names:
                self._link(inode, name)
            if step.way is Way.NEW:
                os.unlink(step.draft)
        for name in step.names:
            self._note(file, name)

    def _is_equal(self, real: bytes, draft: bytes) -> bool:
        """Whether a file of the user's already has the job's content."""
        status = _lstat(real)
        if not status or not stat.S_ISREG(status.st_mode) or self._is_ours(real, status):
            return False
        return os.access(real, os.R_OK) and filecmp.cmp(real, draft, shallow=False)

    def _link(self, inode: bytes, name: bytes) -> None:
        if (status := _lstat(name)) and os.path.samestat(status, os.lstat(inode)):
            return
        draft = os.path.dirname(name) + b"/" + draft_name(name)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(draft)
        try:
            os.link(inode, draft, follow_symlinks=False)
        except OSError as error:
            if error.errno not in (errno.EXDEV, errno.EPERM, errno.EOPNOTSUPP, errno.EMLINK):
                raise
            shutil.copy2(inode, draft)
        self._replace(name, draft)

    def _replace(self, real: bytes, draft: bytes) -> None:
        self._make_room(real, _lstat(real))
        os.rename(draft, real)

    def _put_link(self, link: Symlink) -> None:
        draft = os.path.dirname(link.path) + b"/" + draft_name(link)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(draft)
        os.symlink(link.target, draft)
        os.utime(draft, ns=(link.mtime_ns, link.mtime_ns), follow_symlinks=False)
        self._replace(link.path, draft)
        self._note(link, link.path)

    def _note(self, entry: File | Symlink, real: bytes, *, is_merged: bool = False) -> None:
        entry = msgspec.structs.replace(entry, path=real)
        status = os.lstat(real)
        self._record.written[real] = Written(
            entry, self._planner.job, status.st_mtime_ns, is_merged, status.st_ctime_ns
        )


def _set_attributes(real: bytes, file: File, old: File | None) -> None:
    with contextlib.suppress(PermissionError):  # another user's file, which the group may write
        if not old or old.mode != file.mode:
            os.chmod(real, file.mode & FILE_MODE_BITS)
        os.utime(real, ns=(file.mtime_ns, file.mtime_ns))


@contextlib.contextmanager
def _opened_to_write(real: bytes, flags: int) -> Iterator[int]:
    """Opens a file for writing even if it is read-only, since the job may have made its own copy writable."""
    with contextlib.ExitStack() as stack:
        if not os.access(real, os.W_OK):
            mode = stat.S_IMODE(os.lstat(real).st_mode)
            os.chmod(real, mode | 0o200)
            stack.callback(os.chmod, real, mode)
        yield stack.enter_context(opened(real, flags))


def _new_holes(file: File, old: File) -> Iterator[tuple[int, int]]:
    """Ranges that had data, and now read as zeros."""
    ends = [0, *(extent.offset + extent.length for extent in file.extents)]
    starts = [*(extent.offset for extent in file.extents), file.size_bytes]
    for start, end in zip(ends, starts, strict=True):
        for extent in old.extents if start < min(end, old.size_bytes) else ():
            if (low := max(start, extent.offset)) < (high := min(end, extent.offset + extent.length)):
                yield low, high


def _change_in_place(step: FileStep, old: File, real: bytes) -> None:
    holes = list(_new_holes(step.file, old))
    if not step.needed and not holes and old.size_bytes == step.file.size_bytes:
        return
    with opened(step.draft, os.O_RDONLY) as draft, _opened_to_write(real, os.O_WRONLY) as fd:
        for extent in step.needed:
            copy_range(draft, extent.offset, fd, extent.offset, extent.length)
        for start, end in holes:
            for offset in range(start, end, _BLOCK_BYTES):
                write_all(fd, memoryview(bytes(min(end - offset, _BLOCK_BYTES))), offset)
        os.ftruncate(fd, step.file.size_bytes)


def _append(step: FileStep) -> None:
    """Appends in a single write where the system allows, so that no other program's lines come in between."""
    if not step.needed:
        return
    with (
        opened(step.draft, os.O_RDONLY) as draft,
        mmap.mmap(draft, 0, prot=mmap.PROT_READ) as data,
        _opened_to_write(step.names[0], os.O_WRONLY | os.O_APPEND) as fd,
    ):
        offset = step.append_from or 0
        while offset < len(data):
            with memoryview(data)[offset:] as rest:
                offset += os.write(fd, rest)
