"""One job's changes to one directory. Its calls block, and raise OSError.

A file is written as a draft, entered in the ledger, given its name, and entered again as named. Users may take, link
or edit any file here at any time. So only that second entry shows that it has arrived, and only its content shows that
a file at its name is still that version.
"""

import contextlib
import errno
import os
import re
import stat
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from towline.protocol.delivery import STATE_NAME, Round
from towline.protocol.deployment import USER_FIELD
from towline.protocol.software import KEYS_PATH
from towline.store.api import digest_of
from towline.store.in_place import PIECE_BYTES, Piece, digest_at
from towline.store.server import site_files
from towline.store.server.delivery.copies import (
    NO_HARD_LINKS,
    digests_in,
    has_pieces,
    hashed_name,
    holds,
    in_the_way,
    sync_and_check,
)
from towline.store.server.delivery.ledger import ALL_READERS, Author, Entry, Ledger, LedgerIndex, Witness
from towline.store.server.delivery.neighbours import EARLIER_JOBS, Neighbours
from towline.store.server.delivery.replaced import Replaced
from towline.store.server.in_place_reads import ABSENT, KEPT_PIECES
from towline.store.server.private import PrivatePlaces
from towline.store.server.site_calls import note_progress
from towline.store.server.site_files import closing, names_in, open_directory, open_file, shown, status_at, sync_names
from towline.store.times import both_times
from towline.store.tree import is_within
from towline.store.tree_out import FILE_MODE_BITS, write_all

_DRAFTS = b"drafts"
_SEALED_PIECES = EARLIER_JOBS + b"/" + KEPT_PIECES
_DIGEST = re.compile(rb"[0-9a-f]{64}")
_ACL, _DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"


class NothingToClear(Exception):
    """A job's last round finds that its user has moved the directory away, or that a rerun has taken it over."""


class Overtaken(OSError):
    def __init__(self, job: int) -> None:
        super().__init__(f"Job {job}, a later rerun, has taken the directory over")
        self.job = job


@dataclass(slots=True)
class Draft:
    entry: Entry
    status: os.stat_result  # when it was checked
    replaced: os.stat_result | None  # likewise, of the file that it is to replace


def _set_attributes(fd: int, entry: Entry) -> None:
    os.fchmod(fd, entry.mode & FILE_MODE_BITS | 0o400)
    os.utime(fd, ns=both_times(entry.stamp[1]))


def _open_within_roots(real: bytes, real_roots: Sequence[bytes], order: Round) -> int:
    """A root must exist, since it may be a file system that is not mounted. Only a user's own folder is made."""
    root = next((each for each in real_roots if is_within(real, each)), None)
    if root is None or STATE_NAME in real.split(b"/"):
        raise PermissionError(errno.EACCES, "It does not lie below one of the site's `deliver_roots`")
    (above, _, name), user = root.rpartition(b"/"), order.target.user
    with (
        closing(site_files.open_top()) as top,
        closing(open_directory(top, above)) as parent,
        closing(open_directory(parent, name, made_with=0o700 if name == os.fsencode(user) else None)) as at,
    ):
        if order.closes:
            try:
                os.close(open_directory(at, real[len(root) :] + b"/" + STATE_NAME))
            except (FileNotFoundError, NotADirectoryError):
                raise NothingToClear from None
        return open_directory(at, real[len(root) :], made_with=0o777)


def _readers_of_folder(mode: int) -> int:
    """The read bits of the group and of others, if they may also enter it."""
    return mode & mode << 2 & ALL_READERS


def _make_folder(at: int, name: bytes, mode: int) -> None:
    """The job's user may not own it. So whoever may read it may also write, if the umask or default ACL says so."""
    os.mkdir(name, mode | _readers_of_folder(mode) >> 1, dir_fd=at)
    with closing(os.open(name, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=at)) as fd:
        if mode & ~(made := stat.S_IMODE(os.fstat(fd).st_mode)):
            os.fchmod(fd, mode | made)


def _default_acl(folder: int) -> bytes:
    with contextlib.suppress(OSError):  # it has none, or its file system has no such thing
        return os.getxattr(f"/proc/self/fd/{folder}", _DEFAULT_ACL)
    return b""


def _give_free_name(source_at: int, source: bytes, at: int, name: bytes) -> None:
    """Unlike a rename, a link fails if another job has just taken the name. But some file systems have no links."""
    try:
        os.link(source, name, src_dir_fd=source_at, dst_dir_fd=at, follow_symlinks=False)
    except OSError as error:
        if error.errno == errno.EEXIST or status_at(at, name):
            raise in_the_way() from None
        if error.errno not in NO_HARD_LINKS:
            raise
        os.rename(source, name, src_dir_fd=source_at, dst_dir_fd=at)


def _keep_pieces(old: int, wanted: Iterable[tuple[int, str]], at: int, folder: bytes, readers: int) -> None:
    for number, digest in wanted:
        if digest_of(data := site_files.read_piece(old, number)) != digest:
            raise in_the_way()
        with closing(open_directory(at, folder, made_with=0o777)) as kept:
            with closing(open_file(kept, digest.encode(), os.O_RDWR | os.O_CREAT)) as fd:
                write_all(fd, memoryview(data), 0)
                os.ftruncate(fd, len(data))
                os.fchmod(fd, 0o600 | readers)
                sync_and_check(fd, [(0, digest)])
            sync_names(kept)


def _lacking(entry: Entry, pieces: Iterable[tuple[int, str]]) -> list[tuple[int, str]]:
    """Those that would be lost if this entry's file replaced the version before."""
    before = entry.replaces or b""
    return [(at, digest) for at, digest in pieces if digest_at(before, at) == digest != digest_at(entry.pieces, at)]


class Destination:
    def __init__(
        self,
        order: Round,
        roots: Collection[str],
        private: PrivatePlaces,
        descriptors: contextlib.ExitStack,
        index: LedgerIndex,
    ) -> None:
        """`roots` may end in USER_FIELD."""

        def folder(at: int, name: bytes, mode: int) -> int:
            return descriptors.enter_context(closing(open_directory(at, name, made_with=mode)))

        target, author = order.target, Author(int(order.target.job), order.seals, order.target.user)
        self.real = real = site_files.real_path(os.fsencode(target.directory))
        listed = {each: os.fsencode(each.replace(USER_FIELD, target.user)).rstrip(b"/") for each in roots}
        real_roots = {each: site_files.real_root_if_known(path) for each, path in listed.items()}
        self._private, self._listed = private, [listed[each] for each in roots if is_within(real, real_roots[each])]
        self._refuse_if_private(real)
        if KEYS_PATH.search(os.fsdecode(real)):
            raise PermissionError(errno.EACCES, "It leads into a folder of keys")
        self.is_private = any(is_within(real, real_roots[each]) for each in roots if each.endswith(USER_FIELD))
        self._top = descriptors.enter_context(closing(_open_within_roots(real, [*real_roots.values()], order)))
        self._all_states = folder(self._top, STATE_NAME, 0o777)
        own = target.owner.encode()  # with ledgers of version 1, that was the folder's whole name
        own = own if status_at(self._all_states, own) else own + b"." + target.site.encode()
        for name in (own, own + b"." + target.job.encode()):  # once a later try has completed, this one is a stranger
            self._name, self._state = name, folder(self._all_states, name, 0o777)
            self.ledger = Ledger(self._state, author, index)
            if index.author.job <= author.job or (index.author.job in order.lost_tries and not index.is_closed):
                break
            if order.closes and not index.is_closed:
                raise NothingToClear
            if not index.is_closed:
                raise Overtaken(index.author.job)
        self._drafts, self._pieces = folder(self._state, _DRAFTS, 0o700), folder(self._state, KEPT_PIECES, 0o777)
        self.neighbours = Neighbours(target, real, [*real_roots.values()], self._all_states, self._name)
        self.replaced = Replaced(self._top, self._state)
        self.replaced.settle(is_due=True)
        self._changed_folders: set[bytes] = set()
        self._groups: dict[bytes, int | None] = {}  # by folder that is ready: the group that new files get there
        self._acls: dict[bytes, bytes] = {}  # likewise: its default ACL, or nothing
        self._folders: dict[bytes, os.stat_result] = {}
        self._has_drafts_acl = bool(_default_acl(self._drafts))
        self._state_group = os.fstat(self._state).st_gid
        drafts = set(names_in(self._drafts))
        if index.author != author:
            self._seal(drafts)
        for name in drafts:  # nothing shows that they are still as they were written
            self._discard(name)

    def _refuse_if_private(self, real: bytes) -> None:
        if objection := self._private.objection(real, self._listed):
            raise PermissionError(errno.EACCES, f"It {objection}")

    def _seal(self, drafts: set[bytes]) -> None:
        for name in filter(_DIGEST.fullmatch, names_in(self._pieces)):
            with closing(open_directory(self._all_states, _SEALED_PIECES, made_with=0o777)) as at:
                if not holds(at, name, bytes.fromhex(name.decode())):
                    with contextlib.suppress(FileNotFoundError):
                        os.unlink(name, dir_fd=at)  # a crash has torn it
                    _give_free_name(self._pieces, name, at, name)
                sync_names(at)

        def has_draft(entry: Entry) -> bool:
            return hashed_name(entry.path, entry.marks[0]) in drafts

        if self.ledger.index.size_bytes:
            self.ledger.add(self.ledger.drafted_by_version_1(has_draft) if drafts else [])

    def witness(self) -> Witness:
        return self.ledger.witness(b"/".join([self.real, STATE_NAME, self._name]))

    def place_of(self, path: bytes) -> bytes:
        return self.real + b"/" + path

    def path_named_by(self, piece: Piece) -> bytes:
        """Where below the destination a read of that address leads. Empty, if it leads elsewhere."""
        real = site_files.real_path(piece.path)
        return real[len(self.real) + 1 :] if is_within(real, self.real) else b""

    def status_of(self, path: bytes) -> os.stat_result | None:
        directory, _, name = path.rpartition(b"/")
        self._refuse_if_private(self.place_of(path))
        try:
            with closing(open_directory(self._top, directory)) as at:
                return status_at(at, name)
        except FileNotFoundError:
            return None
        except NotADirectoryError:
            obstacle, place = self.status_of(directory), shown(self.place_of(directory))
            text = f"{place} is in the way of a folder. Move that elsewhere"
            if obstacle and stat.S_ISLNK(obstacle.st_mode):
                text = f"{place} is a symbolic link, which a delivery does not follow. Put a folder in its place"
            raise NotADirectoryError(errno.ENOTDIR, text) from None

    def holds(self, path: bytes, pieces: bytes, known: os.stat_result | None = None) -> os.stat_result | None:
        return holds(self._top, path, pieces, known)

    def has_piece(self, path: bytes, number: int, digest: str) -> bool:
        with contextlib.suppress(*ABSENT), closing(open_file(self._top, path)) as fd:
            return has_pieces(fd, [(number, digest)])
        return False

    def keeps_readable(self, path: bytes, pieces: bytes) -> bool:
        """Whether each of these is still at its place, or among what was kept for earlier jobs."""
        kept = b"/".join([STATE_NAME, _SEALED_PIECES, b""])
        return all(
            self.has_piece(path, number, each) or self.has_piece(kept + each.encode(), 0, each)
            for number, each in digests_in(pieces)
        )

    def adopt(self, entry: Entry, known: os.stat_result) -> Entry:
        """Readies a file that was found with the entry's content. Call `sync` before entering the result."""
        with closing(open_file(self._top, entry.path)) as fd:
            may_change = entry.is_own and not self.neighbours.forbid_changing(entry.path, entry.pieces)
            if not self.holds(entry.path, entry.pieces, known):
                raise in_the_way()
            if may_change:
                self._keep_private(entry, known)
                with contextlib.suppress(PermissionError):  # a copy that the user has put back is the user's
                    _set_attributes(fd, entry)
            os.fsync(fd)
            self._changed_folders.add(entry.path.rpartition(b"/")[0])
            status = os.fstat(fd)
        return replace(entry, changed_ns=status.st_ctime_ns, readers=self._readers_of(entry.path, status))

    def _keep_private(self, entry: Entry, before: os.stat_result) -> None:
        """Comes before a job takes readers from a file. A ledger that they could still read would bar all reads."""
        if before.st_mode & ALL_READERS & ~entry.mode:
            self.neighbours.close_ledgers_with(entry.path)

    def _readers_of(self, path: bytes, status: os.stat_result) -> int:
        """The read bits for a file in STATE_NAME that tells of this one, and so must be as private."""
        readers, groups = status.st_mode & ALL_READERS, {status.st_gid, self._state_group}
        while path := path.rpartition(b"/")[0]:
            if (folder := self._folders.get(path)) is None:
                with closing(open_directory(self._top, path)) as at:
                    folder = self._folders[path] = os.fstat(at)
            readers &= _readers_of_folder(folder.st_mode)
            groups.add(folder.st_gid)
        return readers if readers == ALL_READERS or len(groups) == 1 else 0

    def _prepare_folder(self, directory: bytes, modes: Sequence[int]) -> int | None:
        """Makes it, with a mode for each name of its path. Gives its group, if new files there get that."""
        if directory not in self._groups:
            above, _, name = directory.rpartition(b"/")
            if directory:
                self._prepare_folder(above, modes[:-1])
                with closing(open_directory(self._top, above)) as at, contextlib.suppress(FileExistsError):
                    _make_folder(at, name, modes[-1] & 0o777 | 0o700)
                self._changed_folders.add(above)
            with closing(open_directory(self._top, directory)) as at:
                status, self._acls[directory] = os.fstat(at), _default_acl(at)
            if status.st_dev != os.fstat(self._drafts).st_dev:
                raise OSError(
                    errno.EXDEV,
                    f"{shown(self.place_of(directory))} lies on another file system than {shown(self.real)}. Fetch"
                    " these files, and give later jobs a DIR that lies on one file system",
                )
            self._groups[directory] = status.st_gid if status.st_mode & stat.S_ISGID else None
        return self._groups[directory]

    def begin_draft(self, path: bytes, folder_modes: Sequence[int]) -> int:
        """It gets the group and the ACL that a file would get which is made in its folder."""
        group = self._prepare_folder(directory := path.rpartition(b"/")[0], folder_modes)
        fd = open_file(self._drafts, hashed_name(path, b""), os.O_RDWR | os.O_CREAT | os.O_EXCL)
        if group is not None:
            with contextlib.suppress(OSError):  # the account may not be in that group
                os.fchown(fd, -1, group)
        try:
            if acl := self._acls[directory]:
                os.setxattr(fd, _ACL, acl)
            elif self._has_drafts_acl:
                os.removexattr(fd, _ACL)
        except OSError:
            os.close(fd)
            raise
        return fd

    def finish_draft(self, fd: int, entry: Entry, replaced: os.stat_result | None) -> Draft:
        os.ftruncate(fd, entry.stamp[0])
        _set_attributes(fd, entry)
        status = os.fstat(fd)
        sync_and_check(fd, digests_in(entry.pieces))
        return Draft(replace(entry, readers=self._readers_of(entry.path, status)), status, replaced)

    def discard_draft(self, path: bytes) -> None:
        self._discard(hashed_name(path, b""))

    def _discard(self, name: bytes) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(name, dir_fd=self._drafts)

    def keep_replaced_pieces(self, draft: Draft, named: Iterable[Piece]) -> None:
        """Comes before `install`. `named` are pieces that the job's checkpoints name, here or elsewhere."""
        entry = draft.entry
        assert entry.replaces is not None
        needed = {(each.number, each.digest) for each in named if self.path_named_by(each) == entry.path}
        if draft.replaced:
            self.replaced.keep(entry.path, draft.replaced)  # which moves its time of change, so it is read again
        draft.replaced = self.holds(entry.path, entry.replaces, draft.replaced)
        if draft.replaced:
            self._keep_private(entry, draft.replaced)
            with closing(open_file(self._top, entry.path)) as old:
                readers = self._readers_of(entry.path, os.fstat(old))
                _keep_pieces(old, _lacking(entry, needed), self._state, KEPT_PIECES, readers)
                _keep_pieces(old, _lacking(entry, digests_in(entry.sealed)), self._all_states, _SEALED_PIECES, readers)

    def install(self, draft: Draft) -> Entry:
        """Gives a draft its name. Call `sync` before entering the result."""
        entry = draft.entry
        (directory, _, name), source = entry.path.rpartition(b"/"), hashed_name(entry.path, b"")
        if not holds(self._drafts, source, entry.pieces, draft.status):
            raise OSError(errno.EIO, f"Its draft in {shown(STATE_NAME)} was taken or changed, and is written again")
        with closing(open_file(self._drafts, source)) as new, closing(open_directory(self._top, directory)) as at:
            self._changed_folders.add(directory)
            self.neighbours.release_claims(entry.path, entry.pieces)
            if draft.replaced and status_at(at, name):
                self._replace(draft, source, at, name)
            else:
                self.neighbours.lift_bans(entry.path, entry.pieces)
                _give_free_name(self._drafts, source, at, name)
            self._discard(source)
            status = os.fstat(new)
        if (status.st_size, status.st_mtime_ns) != (draft.status.st_size, draft.status.st_mtime_ns):
            raise in_the_way()  # it has been written to since it was checked
        return replace(entry, state="named", replaces=None, changed_ns=status.st_ctime_ns)

    def _replace(self, draft: Draft, source: bytes, at: int, name: bytes) -> None:
        entry, before = draft.entry, draft.entry.replaces or b""

        def is_newly_marked() -> bool:
            return entry.sealed != before and self.neighbours.is_marked(entry.path, before)

        if is_newly_marked() or self.neighbours.forbid_changing(entry.path, before):
            raise in_the_way()
        with closing(open_file(at, name)) as old:
            if not (seen := holds(at, name, before, draft.replaced)):
                raise in_the_way()
            os.rename(source, name, src_dir_fd=self._drafts, dst_dir_fd=at)
            now = os.fstat(old)
            if now.st_ino == seen.st_ino and (now.st_size, now.st_mtime_ns) != (seen.st_size, seen.st_mtime_ns):
                if not self.replaced.put_back(entry.path, at, now):  # it was written to between the look and the rename
                    self._put_back(old, source, at, name)
                raise in_the_way()
            if is_newly_marked():  # another job has come between the look and the rename
                readers = self._readers_of(entry.path, os.fstat(old))
                _keep_pieces(old, digests_in(before), self._all_states, _SEALED_PIECES, readers)
        if before != entry.pieces:
            self.neighbours.lift_bans(entry.path, entry.pieces)

    def _put_back(self, old: int, source: bytes, at: int, name: bytes) -> None:
        """Gives the name to a copy of a file that has lost it, by way of the draft `source`."""
        with closing(open_file(self._drafts, source, os.O_WRONLY | os.O_CREAT | os.O_EXCL)) as fd:
            number = 0
            while data := site_files.read_piece(old, number):
                write_all(fd, memoryview(data), number * PIECE_BYTES)
                number += 1
            status = os.fstat(old)
            with contextlib.suppress(OSError):  # the account may not be in that group
                os.fchown(fd, -1, status.st_gid)
            os.fchmod(fd, status.st_mode & FILE_MODE_BITS)
            os.fsync(fd)
        os.rename(source, name, src_dir_fd=self._drafts, dst_dir_fd=at)
        sync_names(at)

    def sync(self) -> None:
        """Makes the new names durable."""
        while self._changed_folders:
            directory = self._changed_folders.pop()
            with contextlib.suppress(FileNotFoundError), closing(open_directory(self._top, directory)) as at:
                sync_names(at)

    def keeps_for_earlier_jobs(self) -> bool:
        return status_at(self._all_states, EARLIER_JOBS) is not None

    def kept_pieces(self) -> set[str]:
        return set(map(os.fsdecode, names_in(self._pieces)))

    def delete_pieces(self, digests: Iterable[str]) -> None:
        for digest in digests:
            os.unlink(digest, dir_fd=self._pieces)
            note_progress()

    def close(self) -> None:
        """Leaves the list of the job's own files, which a rerun or a later job needs, and the pieces that are kept."""
        self.replaced.settle(is_due=True)
        for name in (_DRAFTS, KEPT_PIECES):
            with contextlib.suppress(OSError):  # it is not empty
                os.rmdir(name, dir_fd=self._state)
        self.ledger.close()
