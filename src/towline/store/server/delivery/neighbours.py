"""What jobs that reach the same files leave for each other in `.towline-delivery`. Its calls block.

One destination may lie inside another, so a file concerns every such folder above it.

A job that counts an equal file as delivered leaves a *mark*: a folder that is named after the file's path and content.
Whoever replaces a marked version keeps it readable. A link in the folder, one for each user, also forbids replacing it.

A job that takes over another's file leaves a *claim* in `earlier-jobs`, so that no rival replaces it too. That holds
until the same content arrives anew. It also leaves a *note* that the version was replaced, which stays.
"""

import contextlib
import os
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence

from towline.protocol.delivery import STATE_NAME, Target
from towline.store.api import StoreError
from towline.store.server.delivery.copies import hashed_name, in_the_way
from towline.store.server.delivery.ledger import (
    ALL_READERS,
    LEDGER_NAME,
    NOBODY,
    Author,
    Entry,
    Ledger,
    LedgerIndex,
    Stamp,
    open_ledgers_with,
)
from towline.store.server.in_place_reads import ABSENT
from towline.store.server.site_files import (
    closing,
    names_in,
    open_directory,
    open_file,
    open_top,
    status_at,
    sync_names,
)
from towline.store.tree import is_within, parents_of

EARLIER_JOBS = b"earlier-jobs"  # beside the jobs' own folders: what other jobs may need of files that were replaced
_MARKS = b"shared"
_HEIR = b"heir"  # as a link's text in place of an owner: it holds up only other users' jobs
_SUBMITTED = b"submitted"  # likewise, from an heir that got this file from its submitter


def _note_name(path: bytes, stamp: Stamp) -> bytes:
    return hashed_name(path, repr(stamp).encode())


def _mark_name(path: bytes, pieces: bytes) -> bytes:
    return hashed_name(path, b"content" + pieces)


def _former_mark_name(path: bytes) -> bytes:
    """Beside ledgers of version 1, a mark was an empty file that stood for any content."""
    return hashed_name(path, b"")


def _link_once(text: bytes, at: int, name: bytes) -> None:
    with contextlib.suppress(FileExistsError):
        os.symlink(text, name, dir_fd=at)  # made in one step with its text
    sync_names(at)


def _remove_links(above: int, folder: bytes) -> None:
    with contextlib.suppress(FileNotFoundError), closing(open_directory(above, folder)) as at:
        for name in names_in(at):
            os.unlink(name, dir_fd=at)


class Neighbours:
    def __init__(self, target: Target, real: bytes, real_roots: Sequence[bytes], states: int, own: bytes) -> None:
        """`states` is the destination's `.towline-delivery`, and `own` the name of the job's folder there."""
        self._real, self._real_roots, self._states, self._own = real, real_roots, states, own
        self._owner, self._user = target.owner.encode(), hashed_name(target.user.encode(), b"")
        self._indexes = defaultdict[tuple[bytes, bytes], LedgerIndex](LedgerIndex)
        self._reading = threading.Lock()

    def _states_above(self, path: bytes) -> Iterator[tuple[int, bytes, bytes]]:
        """Yields each `.towline-delivery`, with its destination and the file's path below that."""
        place = self._real + b"/" + path
        with closing(open_top()) as top:
            for parent in parents_of(place):
                if any(is_within(parent, root) for root in self._real_roots):
                    try:
                        fd = open_directory(top, parent + b"/" + STATE_NAME)
                    except ABSENT:
                        continue
                    with closing(fd):
                        yield fd, parent, place[len(parent) + 1 :]

    def mark(self, path: bytes, pieces: bytes, *, is_heir: bool, is_from_job: bool = True) -> None:
        text = (_HEIR if is_from_job else _SUBMITTED) if is_heir else self._owner
        for states, _, below in self._states_above(path):
            with closing(open_directory(states, _MARKS + b"/" + _mark_name(below, pieces), made_with=0o777)) as at:
                _link_once(text, at, self._user)

    def _links_in_mark(self, path: bytes, pieces: bytes) -> dict[bytes, bytes] | None:
        with contextlib.suppress(FileNotFoundError), closing(open_directory(self._states, _MARKS)) as marks:
            former = {self._user: b""} if status_at(marks, _former_mark_name(path)) else {}
            if not status_at(marks, name := _mark_name(path, pieces)):
                return former or None
            with closing(open_directory(marks, name)) as at:
                return {user: os.readlink(user, dir_fd=at) for user in names_in(at)} | former
        return None

    def is_marked(self, path: bytes, pieces: bytes) -> bool:
        return self._links_in_mark(path, pieces) is not None

    def forbid_changing(self, path: bytes, pieces: bytes) -> bool:
        links = self._links_in_mark(path, pieces) or {}
        return any(user != self._user or text not in (self._owner, _HEIR, _SUBMITTED) for user, text in links.items())

    def was_found_there(self, path: bytes, pieces: bytes) -> bool:
        """Whether it lay there already when a job came that had not got it from another."""
        return any(text != _HEIR for text in (self._links_in_mark(path, pieces) or {}).values())

    def lift_bans(self, path: bytes, pieces: bytes) -> None:
        """For when the file that others counted as delivered has gone, or has been taken over."""
        with contextlib.suppress(FileNotFoundError), closing(open_directory(self._states, _MARKS)) as marks:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(_former_mark_name(path), dir_fd=marks)
            _remove_links(marks, _mark_name(path, pieces))

    def release_claims(self, path: bytes, pieces: bytes) -> None:
        """Comes before this content gets the name. Any claims are on an earlier arrival of it."""
        _remove_links(self._states, EARLIER_JOBS + b"/" + _mark_name(path, pieces))

    def take_over(self, path: bytes, pieces: bytes, stamp: Stamp) -> None:
        """Lets this job, and no other, replace that version."""
        if any(user != self._user for user in self._links_in_mark(path, pieces) or ()):
            raise in_the_way()
        with closing(open_directory(self._states, EARLIER_JOBS, made_with=0o777)) as at:
            with closing(open_directory(at, _mark_name(path, pieces), made_with=0o777)) as claims:
                _link_once(self._owner, claims, name := _note_name(path, stamp))
                if os.readlink(name, dir_fd=claims) != self._owner:
                    raise in_the_way()
            _link_once(self._owner, at, name)
        self.lift_bans(path, pieces)

    def note_superseded(self, path: bytes, stamp: Stamp) -> None:
        """For a version of the job's own that its ledger is about to forget, and that later jobs may hold."""
        with closing(open_directory(self._states, EARLIER_JOBS, made_with=0o777)) as at:
            _link_once(self._owner, at, _note_name(path, stamp))

    def delivered_as(self, path: bytes, stamp: Stamp, user: str) -> bytes | None:
        """The pieces of a version with that size and time, if another of the user's jobs has delivered one."""
        with self._reading:
            for entry, author in self._entries_of_others(path):
                if (entry.state, entry.stamp, author.user) == ("named", stamp, user):
                    return entry.pieces
        return None

    def was_taken_over(self, path: bytes, stamp: Stamp) -> bool:
        """Whether another job has been let replace that version. Some file systems keep only whole seconds."""
        size_bytes, mtime_ns = stamp
        for each in (stamp, (size_bytes, mtime_ns - mtime_ns % 10**9)):
            with contextlib.suppress(FileNotFoundError), closing(open_directory(self._states, EARLIER_JOBS)) as at:
                return os.readlink(_note_name(path, each), dir_fd=at) != self._owner
        return False

    def last_writer(self, path: bytes, pieces: bytes, status: os.stat_result) -> tuple[Entry, str] | None:
        """The entry and the user of the other job that has last written this content there, or may be doing so."""
        found = []
        with self._reading:
            for entry, (_, _, user) in self._entries_of_others(path):
                if entry.is_own and entry.pieces == pieces:
                    if entry.changed_ns == status.st_ctime_ns:
                        return entry, user
                    found.append((entry, user))
        return max(found, key=lambda each: (each[0].state == "drafted", each[0].changed_ns), default=None)

    def entries_from(self, path: bytes, first_job: int, user: str) -> dict[int, Entry]:
        """Those of the user's jobs from that id on, by job."""
        with self._reading:
            others = self._entries_of_others(path)
            return {author.job: entry for entry, author in others if author.job >= first_job and author.user == user}

    def close_ledgers_with(self, path: bytes) -> None:
        """Makes those private that have an entry for the path."""
        for states, _, below in self._states_above(path):
            for name, _ in open_ledgers_with(states, below, ALL_READERS):
                with closing(open_file(states, name + b"/" + LEDGER_NAME)) as fd:
                    os.fchmod(fd, 0o600)

    def _entries_of_others(self, path: bytes) -> Iterator[tuple[Entry, Author]]:
        """The newest ledgers come first, since the one that is sought is usually the previous leg's."""
        for states, parent, below in self._states_above(path):
            times_ns = {}
            for name in names_in(states):
                if (parent, name) != (self._real, self._own):
                    with contextlib.suppress(*ABSENT):
                        times_ns[name] = os.lstat(name + b"/" + LEDGER_NAME, dir_fd=states).st_mtime_ns
            for name in sorted(times_ns, key=times_ns.__getitem__, reverse=True):
                with contextlib.suppress(*ABSENT, StoreError), closing(open_directory(states, name)) as at:
                    ledger = Ledger(at, NOBODY, self._indexes[parent, name])
                    ledger.load([below])
                    yield from ((entry, ledger.index.author) for entry in ledger.entries.values())
