"""Decides, by what lies at a file's name, whether the file counts as delivered, is written, or has to wait."""

import contextlib
import errno
import functools
import os
import stat
from typing import NamedTuple

from msgspec.structs import replace

from towline.protocol.delivery import Round, Unlisted
from towline.store.api import StoreError
from towline.store.in_place import Piece, count_pieces, data_ranges, extents_in_place, is_in_place
from towline.store.server.delivery.content import CountedFiles, Input, hash_piece, mark_of
from towline.store.server.delivery.copies import in_the_way
from towline.store.server.delivery.destination import Destination
from towline.store.server.delivery.ledger import Entry, Stamp
from towline.store.server.delivery.matches import Match
from towline.store.server.site_calls import in_thread
from towline.store.server.site_files import real_path
from towline.store.tree import File, is_within


class Found(NamedTuple):
    """A file in the destination whose content has been compared."""

    pieces: bytes
    status: os.stat_result
    is_sealed: bool = False  # other jobs may name it, so it has to stay readable


class Judge:
    def __init__(self, order: Round, destination: Destination, counted: CountedFiles) -> None:
        self._order, self._destination, self._counted = order, destination, counted
        self._ledger, self._neighbours = destination.ledger, destination.neighbours
        self._real_folder = functools.cache(real_path)

    def entry_for(self, match: Match, pieces: bytes, found: Found | None = None, *, is_own: bool = True) -> Entry:
        """It keeps the seal of whatever has lain there."""
        copy = match.copy_at(self._order.target.site, self._destination.real, pieces)
        marks = match.mark, mark_of(match.file.size_bytes, extents_in_place(copy, data_ranges(match.file)))
        entry = Entry(match.path, match.stamp, match.file.mode, pieces, marks, is_own)
        if found and found.is_sealed:
            entry.sealed = found.pieces
        elif old := self._ledger.entries.get(match.path):
            entry.sealed = old.pieces if match.path in self._ledger.sealed else old.sealed
        return entry

    async def look_at(self, match: Match) -> Entry | Found | None:
        """Gives an entry if nothing has to be written, else what may be replaced, or None if the name is free."""
        verdict = await self._verdict_on(match)
        if isinstance(verdict, Entry):
            given = None if verdict.is_own else await self._heirs_input(match.path)
            if given and verdict.mode != (self._ledger.entries.get(match.path) or given.file).mode:
                await in_thread(self._pass_mode_on, verdict)
        elif match.path in self._ledger.sealed and (old := self._ledger.entries[match.path]).state == "named":
            await in_thread(self._neighbours.note_superseded, match.path, old.stamp)
        return verdict

    def _pass_mode_on(self, entry: Entry) -> None:
        """To a file that another job of this user has delivered, if it is still there as it was."""
        if status := self._destination.holds(entry.path, entry.pieces):
            _, user = self._neighbours.last_writer(entry.path, entry.pieces, status) or (None, "")
            if user == self._order.target.user:
                self._destination.adopt(replace(entry, is_own=True), status)

    async def _verdict_on(self, match: Match) -> Entry | Found | None:
        destination, path, old = self._destination, match.path, self._ledger.entries.get(match.path)
        status = await in_thread(destination.status_of, path)
        # What has become of a dropped file that the job has left alone is for its user to say.
        compared = None if status and await self.is_as_given(match) else status
        if not old and (pieces := await in_thread(self._pieces_if_from_here, match, compared)):
            return replace(self.entry_for(match, pieces, is_own=False), state="inherited")

        same = old if old and await self._has_content_of(match, old) else None
        if same and (entry := await in_thread(self._entry_if_in_users_keeping, match, same, status)):
            return entry
        if not status:
            if (arrived := await self._pieces_if_arrived_before(match)) is not None:
                return self.entry_for(match, arrived, is_own=False)
            return await self._entry_if_overtaken(match) if self._order.later_jobs else None
        if old and (own := await in_thread(self._own_version, old)):
            if same and own.pieces == same.pieces:
                return await in_thread(destination.adopt, self.entry_for(match, own.pieces, own), own.status)
            if not await in_thread(self._neighbours.forbid_changing, path, own.pieces):
                return own
        if (equal := await self._pieces_if_equal(path, match.file, status)) is not None:
            is_heir = await self.is_as_given(match)
            is_from_job = is_heir and await self._is_from_job(path)
            await in_thread(lambda: self._neighbours.mark(path, equal, is_heir=is_heir, is_from_job=is_from_job))
            return await in_thread(destination.adopt, self.entry_for(match, equal, is_own=False), status)
        if (kept := await self._pieces_if_superseded(match)) is not None:
            return self.entry_for(match, kept, is_own=False)
        if (arrived := await self._pieces_if_arrived_before(match)) is not None:
            return self.entry_for(match, arrived, is_own=False)
        return await self._take_over_repeated(path, status) or await self._take_over(path, status)

    async def _pieces_if_arrived_before(self, match: Match) -> bytes | None:
        """For a file that the job got from another and left alone. It must not arrive again, after a later version."""
        has_changed_it = (old := self._ledger.entries.get(match.path)) and old.is_own  # and has since fallen back
        if has_changed_it or not (await self.is_as_given(match) and await self._is_from_job(match.path)):
            return None
        known = await in_thread(self._neighbours.delivered_as, match.path, match.stamp, self._order.target.user)
        if known is None and not await in_thread(self._neighbours.was_taken_over, match.path, match.stamp):
            return None
        pieces = await self._counted.copy(match.file)
        return pieces if known in (None, pieces) and await self._has_given_content(match, pieces) else None

    async def _entry_if_overtaken(self, match: Match) -> Entry | None:
        """A later job may have delivered this very version, which has since been moved away."""
        later = await in_thread(self.require_no_later_version, match.path, match.stamp)
        if arrived := {entry.pieces for entry in later if entry.state == "named"}:
            pieces = await self._counted.copy(match.file)
            return self.entry_for(match, pieces, is_own=False) if pieces in arrived else None
        return None

    def require_no_later_version(self, path: bytes, stamp: Stamp) -> list[Entry]:
        """Whoever has moved a later job's version away would put this one over it. Returns those jobs' entries."""
        order = self._order
        later = self._neighbours.entries_from(path, order.later_jobs, order.target.user) if order.later_jobs else {}
        for job, entry in later.items():
            if entry.stamp != stamp:
                raise OSError(errno.EEXIST, f"Job {job} has delivered a later version, so this one is held back")
        return list(later.values())

    async def _has_content_of(self, match: Match, old: Entry) -> bool:
        """A cut may have packed the same bytes into other chunks."""
        if match.mark in old.marks:
            return True
        return old.stamp == match.stamp and await self._counted.copy(match.file) == old.pieces

    def _entry_if_in_users_keeping(self, match: Match, old: Entry, status: os.stat_result | None) -> Entry | None:
        """For a version that has arrived before. Bytes that the job or its rerun has made anew have to be there now."""
        is_this_tries = old.state == "named" and match.path not in self._ledger.of_earlier_tries
        from_here = len(self._pieces_from_here(match))
        is_dropped = 0 < from_here == len(match.file.extents)
        has_arrived = ((is_this_tries or self._order.goes_on) and old.stamp == match.stamp) or (
            from_here and not status
        )
        if old.state == "drafted" or not (is_dropped or (has_arrived and old.state == "named")):
            return None
        entry = self.entry_for(match, old.pieces, is_own=old.is_own)
        entry.changed_ns, entry.readers = old.changed_ns, old.readers & entry.mode
        if (old.stamp, old.mode) != (entry.stamp, entry.mode) and (own := self._own_version(old)):
            return self._destination.adopt(entry, own.status)
        return replace(entry, state="inherited") if is_dropped and not is_this_tries else entry

    def _own_version(self, old: Entry) -> Found | None:
        """An equal file that another job has written since is that job's."""
        for pieces in (old.pieces, old.replaces) if old.is_own else ():
            if pieces is not None and (status := self._destination.holds(old.path, pieces)):
                is_touched = status.st_ctime_ns != old.changed_ns
                other = self._neighbours.last_writer(old.path, pieces, status) if is_touched else None
                if other and other[0].changed_ns > old.changed_ns:
                    return None
                is_sealed = old.path in self._ledger.sealed or self._neighbours.is_marked(old.path, pieces)
                if other:  # both may take it for their own
                    self._neighbours.mark(old.path, pieces, is_heir=True)
                return Found(pieces, status, is_sealed or bool(other))
        return None

    def _leads_to(self, piece: Piece, place: bytes) -> bool:
        folder, _, name = piece.path.rpartition(b"/")
        return piece.path == place or self._real_folder(folder) + b"/" + name == place

    def _pieces_from_here(self, match: Match) -> list[Piece]:
        """One for each extent that the file takes from its own place."""
        pieces = (Piece.at(each.chunk) for each in match.file.extents if is_in_place(each.chunk))
        site, place = self._order.target.site, self._destination.place_of(match.path)
        return [each for each in pieces if each.site == site and self._leads_to(each, place)]

    def _pieces_if_from_here(self, match: Match, status: os.stat_result | None) -> bytes:
        """For a file whose content is that of its own place, as when an earlier job has delivered it there."""
        file, here = match.file, self._pieces_from_here(match)
        if not here or len(here) != len(file.extents) or (status and status.st_size != file.size_bytes):
            return b""
        named, numbers = {each.number: bytes.fromhex(each.digest) for each in here}, count_pieces(file.size_bytes)
        pieces = b"".join(named.get(number) or hash_piece([], number, file.size_bytes) for number in range(numbers))
        ranges = [(0, file.size_bytes)] if status else data_ranges(file)  # holes may be new, so a copy is compared
        extents = extents_in_place(match.copy_at(here[0].site, self._destination.real, pieces), ranges)
        return pieces if match.mark == mark_of(file.size_bytes, extents) else b""

    def names_copy(self, chunk: str, path: bytes) -> bool:
        """Whether it is a piece of the file that has this path in one of the job's destinations. It blocks."""
        if not is_in_place(chunk) or not (piece := Piece.at(chunk)).path.endswith(b"/" + path):
            return False
        target, top = self._order.target, piece.path[: -len(path) - 1]
        listed = [(target.site, target.directory), *self._order.other_destinations]
        directories = [os.fsencode(directory) for site, directory in listed if site == piece.site]
        if piece.site == target.site:
            return self._real_folder(top) in map(self._real_folder, directories)
        # Only that site knows where its links lead, so any folder outside these may be one of them.
        return top in directories or (bool(directories) and not any(is_within(top, each) for each in directories))

    async def _pieces_if_equal(self, path: bytes, file: File, status: os.stat_result) -> bytes | None:
        """Compares what lies at the path with a file of the job's."""
        if not stat.S_ISREG(status.st_mode) or status.st_size != file.size_bytes:
            return None
        pieces = []
        for number in range(count_pieces(file.size_bytes)):
            pieces.append(await self._counted.copy_piece(file, number))
            if not await in_thread(self._destination.has_piece, path, number, pieces[-1].hex()):
                return None
        return b"".join(pieces)

    async def _heirs_input(self, path: bytes) -> Input | None:
        """None if the job has taken no files from others."""
        order = self._order
        return await self._counted.input_at(order.inputs, path) if order.inputs and order.given else None

    async def is_as_given(self, match: Match) -> bool:
        """Whether the job got the file from another, and it still has its size and time."""
        given = await self._heirs_input(match.path)
        return bool(given and (given.file.size_bytes, given.file.mtime_ns) == match.stamp)

    async def _is_from_job(self, path: bytes) -> bool:
        """Whether that input came from another job, and not from the submitter."""
        given = await self._heirs_input(path)
        return bool(given and (self._order.given == "all" or given.is_listed_as_given))

    async def _pieces_if_superseded(self, match: Match) -> bytes | None:
        """For a file that the job got from another and left alone, and that a third has since replaced there."""
        if not await self.is_as_given(match):
            return None
        if not await in_thread(self._neighbours.was_taken_over, match.path, match.stamp):
            return None
        pieces = await self._counted.copy(match.file)
        if not await in_thread(self._destination.keeps_readable, match.path, pieces):
            return None
        return pieces if await self._has_given_content(match, pieces) else None

    async def _has_given_content(self, match: Match, pieces: bytes) -> bool:
        given = await self._heirs_input(match.path)
        assert given
        is_same = mark_of(given.file.size_bytes, given.file.extents) == match.mark
        return is_same or await self._counted.copy(given.file) == pieces

    async def _take_over_repeated(self, path: bytes, status: os.stat_result) -> Found | None:
        """A chain that is run again may replace what any of its jobs has delivered before."""
        spans, user = self._order.replaces, self._order.target.user
        entries = await in_thread(self._neighbours.entries_from, path, spans[0][0], user) if spans else {}
        for job, entry in entries.items():
            is_replaced = entry.is_own and any(first <= job < end for first, end in spans)
            if is_replaced and (held := await in_thread(self._destination.holds, path, entry.pieces)):
                await in_thread(self._neighbours.take_over, path, entry.pieces, (status.st_size, status.st_mtime_ns))
                return Found(entry.pieces, held, is_sealed=True)
        repeated = [each for each in self._order.unlisted if each.is_repeated]
        if (pieces := await self._pieces_if_written_by(repeated, path, status)) is not None:
            await in_thread(self._neighbours.take_over, path, pieces, (status.st_size, status.st_mtime_ns))
            return Found(pieces, status, is_sealed=True)
        return None

    async def _pieces_if_written_by(self, jobs: list[Unlisted], path: bytes, status: os.stat_result) -> bytes | None:
        """For a file that one of these has made or changed, and that lies there with that content and time."""
        for job in jobs:
            with contextlib.suppress(StoreError):  # what cannot be read shows nothing
                file = await self._counted.output_at(job.output, path)
                if not file or status.st_mtime_ns not in (file.mtime_ns, file.mtime_ns - file.mtime_ns % 10**9):
                    continue
                given = await self._counted.input_at(job.inputs, path)
                if given and (given.file.size_bytes, given.file.mtime_ns) == (file.size_bytes, file.mtime_ns):
                    continue
                if (pieces := await self._pieces_if_equal(path, file, status)) is not None:
                    _, user = await in_thread(self._neighbours.last_writer, path, pieces, status) or (None, "")
                    return None if user else pieces  # a ledger knows better
        return None

    async def _take_over_removed(self, path: bytes, status: os.stat_result) -> Found:
        """A job may make anew a file that one earlier job of its chain has delivered, and another has removed."""
        order, stamp = self._order, (status.st_size, status.st_mtime_ns)
        if order.inputs and order.given:
            for job, entry in (await in_thread(self._neighbours.entries_from, path, 1, order.target.user)).items():
                if (
                    entry.is_own
                    and await self._counted.was_removed(order.inputs, path, job, entry.changed_ns)
                    and (held := await in_thread(self._destination.holds, path, entry.pieces))
                ):
                    await in_thread(self._neighbours.take_over, path, entry.pieces, stamp)
                    return Found(entry.pieces, held, is_sealed=True)
        raise in_the_way()

    async def _take_over(self, path: bytes, status: os.stat_result) -> Found:
        """A job may replace the very file that it started with, if that came from its own user's jobs.

        Anyone can make an input that equals a known file. So where other users deliver too, a ledger has to show it.
        The same holds if an earlier job only found the file there, since it may be the user's master copy.
        """
        order, destination = self._order, self._destination
        given = await self._counted.input_at(order.inputs, path) if order.inputs else None
        if not given:
            return await self._take_over_removed(path, status)
        is_from_job = await self._is_from_job(path)
        if not order.given and await in_thread(real_path, given.submitted_from) != destination.place_of(path):
            raise in_the_way()
        if (pieces := await self._pieces_if_equal(path, given.file, status)) is None:
            raise in_the_way()
        was_found = await in_thread(self._neighbours.was_found_there, path, pieces)
        if not is_from_job or was_found or (order.has_other_users and not destination.is_private):
            _, user = await in_thread(self._neighbours.last_writer, path, pieces, status) or (None, "")
            is_own = user == order.target.user if user else is_from_job and order.follows_unlisted
            if not is_own and await self._pieces_if_written_by(order.unlisted, path, status) is None:
                raise in_the_way()
        await in_thread(self._neighbours.take_over, path, pieces, (status.st_size, status.st_mtime_ns))
        return Found(pieces, status, is_sealed=True)
