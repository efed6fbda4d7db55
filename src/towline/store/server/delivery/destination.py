"""One job's changes to one directory. Its calls block, and raise OSError.

A file is written as a draft, entered in the ledger, and only then moved to its name. So an entry whose draft is gone
has been delivered, whatever the user has done with the file since, and one whose draft is there has not.
"""

import contextlib
import errno
import itertools
import os
from collections.abc import Collection, Iterable

from blake3 import blake3

from towline.protocol.delivery import STATE_NAME, Target
from towline.store.api import digest_of
from towline.store.in_place import Piece, digest_at
from towline.store.server import site_files
from towline.store.server.delivery.ledger import LEDGER_NAME, Entry, Ledger, LedgerIndex, Stamp, has_stamp
from towline.store.server.in_place_reads import KEPT_PIECES
from towline.store.server.site_files import closing, names_in, open_directory, open_file, status_at, sync_names
from towline.store.times import both_times
from towline.store.tree_out import FILE_MODE_BITS, write_all

_DRAFTS = b"drafts"
_SHARED = b"shared"  # beside the jobs' own folders: it names the files on which more than one of them relies
_TAKEN_OVER = b"earlier-jobs"  # likewise: what those need of the files that later jobs have replaced
_UNFINISHED = b".part"  # ends the name of a draft, until an entry may rely on it
_NO_HARD_LINKS = (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS)


def in_the_way() -> OSError:
    return FileExistsError(errno.EEXIST, "Something that the job has not delivered is in the way. Move that elsewhere")


def draft_name(path: bytes, mark: bytes) -> bytes:
    return blake3(path + b"\0" + mark).hexdigest(16).encode()


def _claim_name(path: bytes, stamp: Stamp) -> bytes:
    return draft_name(path, repr(stamp).encode())


def _digests_in(pieces: bytes) -> Iterable[str]:
    return itertools.takewhile(bool, (digest_at(pieces, number) for number in itertools.count()))


def _set_attributes(fd: int, entry: Entry) -> None:
    os.fchmod(fd, entry.mode & FILE_MODE_BITS | 0o400)
    os.utime(fd, ns=both_times(entry.stamp[1]))


def _open_within_roots(real: bytes, roots: Collection[str], user: str) -> int:
    """A root must exist, since it may be a file system that is not mounted. Only a user's own folder is made."""
    if (root := site_files.root_above(real, roots)) is None or STATE_NAME in real.split(b"/"):
        raise PermissionError(errno.EACCES, "It does not lie below one of the site's `deliver_roots`")
    above, _, name = root.rpartition(b"/")
    with (
        closing(site_files.open_top()) as top,
        closing(open_directory(top, above)) as parent,
        closing(open_directory(parent, name, made_with=0o700 if name == os.fsencode(user) else None)) as at,
    ):
        return open_directory(at, real[len(root) :], made_with=0o777)


class Destination:
    def __init__(
        self, target: Target, roots: Collection[str], descriptors: contextlib.ExitStack, index: LedgerIndex
    ) -> None:
        def folder(at: int, name: bytes, mode: int) -> int:
            return descriptors.enter_context(closing(open_directory(at, name, made_with=mode)))

        self.real, self._owner = site_files.real_path(os.fsencode(target.directory)), target.owner.encode()
        self._top = descriptors.enter_context(closing(_open_within_roots(self.real, roots, target.user)))
        self._all_states = folder(self._top, STATE_NAME, 0o777)
        self._state = folder(self._all_states, self._owner, 0o777)
        self._drafts, self._pieces = folder(self._state, _DRAFTS, 0o777), folder(self._state, KEPT_PIECES, 0o777)
        self.ledger = Ledger(self._state, int(target.job), index)
        self._changed_folders: set[bytes] = set()

    def status_of(self, path: bytes) -> os.stat_result | None:
        directory, _, name = path.rpartition(b"/")
        if STATE_NAME in path.split(b"/"):
            raise PermissionError(errno.EACCES, "Towline uses that name itself")
        with contextlib.suppress(FileNotFoundError), closing(open_directory(self._top, directory)) as at:
            return status_at(at, name)
        return None

    def is_own(self, path: bytes, status: os.stat_result, *stamps: Stamp | None) -> bool:
        """Whether what lies there is a version that this job has delivered, and that no other job relies on."""
        with contextlib.suppress(FileNotFoundError):
            os.close(open_file(self._all_states, _SHARED + b"/" + draft_name(path, b"")))
            return False
        return any(has_stamp(status, stamp) for stamp in stamps)

    def share(self, path: bytes) -> None:
        """Keeps the job that has delivered this file from replacing it."""
        with closing(open_directory(self._all_states, _SHARED, made_with=0o777)) as at:
            os.close(open_file(at, draft_name(path, b""), os.O_WRONLY | os.O_CREAT))
            sync_names(at)
        with closing(open_file(self._top, path)) as fd:
            os.fsync(fd)

    def take_over(self, path: bytes, stamp: Stamp) -> None:
        """Lets this job, and no other, replace that version. `install` then keeps it readable for all others."""
        with closing(open_directory(self._all_states, _TAKEN_OVER, made_with=0o777)) as at:
            claim = _claim_name(path, stamp)
            with contextlib.suppress(FileExistsError):
                os.symlink(self._owner, claim, dir_fd=at)  # made in one step with its text
            if os.readlink(claim, dir_fd=at) != self._owner:
                raise in_the_way()
            sync_names(at)
        with contextlib.suppress(FileNotFoundError), closing(open_directory(self._all_states, _SHARED)) as at:
            os.unlink(draft_name(path, b""), dir_fd=at)

    def was_taken_over(self, path: bytes, stamp: Stamp) -> bool:
        """Whether another job has been let replace that version. Some file systems keep only whole seconds."""
        size_bytes, mtime_ns = stamp
        for each in (stamp, (size_bytes, mtime_ns - mtime_ns % 10**9)):
            with contextlib.suppress(FileNotFoundError), closing(open_directory(self._all_states, _TAKEN_OVER)) as at:
                return os.readlink(_claim_name(path, each), dir_fd=at) != self._owner
        return False

    def keeps_readable(self, path: bytes, pieces: bytes) -> bool:
        """Whether each of these is still at its place, or among what was kept for earlier jobs."""
        kept = b"/".join([STATE_NAME, _TAKEN_OVER, KEPT_PIECES, b""])
        with contextlib.suppress(FileNotFoundError):
            return all(
                self.digest_of_piece(path, number) == each or self.digest_of_piece(kept + each.encode(), 0) == each
                for number, each in enumerate(_digests_in(pieces))
            )
        return False

    def digest_of_piece(self, path: bytes, number: int) -> str:
        with closing(open_file(self._top, path)) as fd:
            return digest_of(site_files.read_piece(fd, number))

    def unfinished(self) -> list[Entry]:
        """The entries whose drafts have yet to get their names. It deletes all other drafts."""
        if not (drafts := set(names_in(self._drafts))):
            return []
        self.ledger.load(None)
        entered = {draft_name(entry.path, entry.marks[0]): entry for entry in self.ledger.entries.values()}
        for name in drafts - entered.keys():
            self.discard_draft(name)
        return [entered[name] for name in drafts & entered.keys()]

    def begin_draft(self, name: bytes) -> int:
        return open_file(self._drafts, name + _UNFINISHED, os.O_RDWR | os.O_CREAT | os.O_EXCL)

    def discard_draft(self, name: bytes) -> None:
        for each in (name, name + _UNFINISHED):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(each, dir_fd=self._drafts)

    def finish_draft(self, fd: int, entry: Entry) -> None:
        """Syncs it, and reads it back from the disk."""
        os.ftruncate(fd, entry.stamp[0])
        _set_attributes(fd, entry)
        os.fsync(fd)
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        for number, digest in enumerate(_digests_in(entry.pieces)):
            if digest_of(site_files.read_piece(fd, number)) != digest:
                raise OSError(errno.EIO, "The disk gave back other bytes than were written")
        name = draft_name(entry.path, entry.marks[0])
        os.rename(name + _UNFINISHED, name, src_dir_fd=self._drafts, dst_dir_fd=self._drafts)

    def enter(self, entries: list[Entry]) -> None:
        sync_names(self._drafts)
        self.ledger.add(entries)

    def install(self, entry: Entry, needed: Iterable[Piece]) -> None:
        """Gives an entry's draft its name. `needed` are the pieces of that path which the job's checkpoints name."""
        (directory, _, name), draft = entry.path.rpartition(b"/"), draft_name(entry.path, entry.marks[0])
        if os.lstat(draft, dir_fd=self._drafts).st_nlink == 1:  # else a crash came between the link and the unlink
            with closing(open_directory(self._top, directory, made_with=0o777)) as at:
                self._changed_folders.add(directory)
                if status := status_at(at, name):
                    if not self.is_own(entry.path, status, entry.earlier):
                        raise in_the_way()
                    self._keep_pieces(entry, ((each.number, each.digest) for each in needed), self._pieces)
                    if entry.taken_over:
                        folder = _TAKEN_OVER + b"/" + KEPT_PIECES
                        with closing(open_directory(self._all_states, folder, made_with=0o777)) as lasting:
                            self._keep_pieces(entry, enumerate(_digests_in(entry.taken_over)), lasting)
                if status or not self._link_if_free(draft, at, name):
                    os.rename(draft, name, src_dir_fd=self._drafts, dst_dir_fd=at)
        self.discard_draft(draft)

    def _link_if_free(self, draft: bytes, at: int, name: bytes) -> bool:
        """Unlike a rename, it fails if another job has just taken the name. False: the file system has no links."""
        try:
            os.link(draft, name, src_dir_fd=self._drafts, dst_dir_fd=at, follow_symlinks=False)
        except OSError as error:
            if error.errno in _NO_HARD_LINKS:
                return False
            raise in_the_way() if error.errno == errno.EEXIST else error from None
        return True

    def _keep_pieces(self, entry: Entry, needed: Iterable[tuple[int, str]], folder: int) -> None:
        for number, digest in needed:
            if digest == digest_at(entry.pieces, number):
                continue
            with closing(open_file(self._top, entry.path)) as old:
                data = site_files.read_piece(old, number)
            if digest_of(data) == digest:
                with closing(open_file(folder, digest.encode(), os.O_WRONLY | os.O_CREAT)) as fd:
                    write_all(fd, memoryview(data), 0)
                    os.fsync(fd)
                sync_names(folder)

    def update_attributes(self, entry: Entry) -> None:
        if (status := self.status_of(entry.path)) and self.is_own(entry.path, status, entry.earlier):
            with closing(open_file(self._top, entry.path)) as fd:
                _set_attributes(fd, entry)

    def sync(self) -> None:
        """Makes the new names durable."""
        while self._changed_folders:
            directory = self._changed_folders.pop()
            with contextlib.suppress(FileNotFoundError), closing(open_directory(self._top, directory)) as at:
                sync_names(at)
        sync_names(self._drafts)

    def kept_pieces(self) -> set[str]:
        return set(map(os.fsdecode, names_in(self._pieces)))

    def delete_pieces(self, digests: Iterable[str]) -> None:
        for digest in digests:
            os.unlink(digest, dir_fd=self._pieces)

    def clear_up(self) -> None:
        """Leaves nothing but the pieces that are still needed, and what other jobs use."""
        os.unlink(LEDGER_NAME, dir_fd=self._state)
        with contextlib.suppress(OSError):  # a folder is not empty
            for name, at in ((_DRAFTS, self._state), (KEPT_PIECES, self._state), (self._owner, self._all_states)):
                os.rmdir(name, dir_fd=at)
            if names_in(self._all_states) == [_SHARED]:
                with closing(open_directory(self._all_states, _SHARED)) as at:
                    for name in names_in(at):
                        os.unlink(name, dir_fd=at)
                os.rmdir(_SHARED, dir_fd=self._all_states)
            os.rmdir(STATE_NAME, dir_fd=self._top)
