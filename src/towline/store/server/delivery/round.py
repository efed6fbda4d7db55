"""Brings one directory up to date with one checkpoint or output. A file that cannot be written holds up no other."""

import asyncio
import errno
import os
import stat
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from towline.host.tasks import batches, for_each
from towline.protocol.delivery import Delivered, DeliveredFile, Round
from towline.store.api import StoreError
from towline.store.in_place import Piece, count_pieces, data_ranges, digest_at, extents_in_place, is_in_place
from towline.store.server.delivery.changed_pages import Offer, links_along
from towline.store.server.delivery.content import CountedFiles, Parts, hash_piece, mark_of
from towline.store.server.delivery.destination import Destination, draft_name, in_the_way
from towline.store.server.delivery.ledger import Entry, Stamp, has_stamp
from towline.store.server.site_files import closing, in_thread, shown
from towline.store.tree import File, Tree
from towline.store.tree_namespace import Namespace
from towline.store.tree_out import write_all
from towline.store.tree_patterns import Patterns

_FILES_AT_ONCE, _PIECES_AT_ONCE = 8, 8
_FILES_PER_TRIP, _SMALL_BYTES = 64, 64 << 10  # together they take the memory of one piece
_BATCH_FILES, _BATCH_BYTES = 512, 256 << 20  # these share one sync of the ledger
_FULL = (errno.ENOSPC, errno.EDQUOT)


@dataclass(slots=True)
class _Match:
    path: bytes  # as the job names it, perhaps through links
    file: File
    mark: bytes
    is_open: bool
    links: list[bytes]  # as in `DeliveredFile`

    @property
    def stamp(self) -> Stamp:
        return self.file.size_bytes, self.file.mtime_ns


def _matches(tree: Tree, in_use: list[bytes], patterns: Patterns) -> tuple[list[_Match], set[bytes]]:
    """Also gives the open files' paths in the tree."""
    files = Namespace(tree)
    opened = {files.resolve(os.path.join(files.directory, path)) for path in in_use}
    held = {id(files.entries.get(real)) for real in opened}
    matches = [
        _Match(path, file, mark_of(file.size_bytes, file.extents), id(file) in held, [])
        for path, file in files.walk(lambda _: False, lambda _: False)
        if isinstance(file, File) and patterns.choose(path)
    ]
    for match in (each for each in matches if each.path != each.file.path):
        _, match.links = links_along(files, match.path)
    return matches, {real.removeprefix(files.directory + b"/") for real in opened}


def _batches(matches: list[_Match]) -> Iterator[list[_Match]]:
    batch, size_bytes = list[_Match](), 0
    for match in matches:
        batch.append(match)
        size_bytes += match.file.size_bytes
        if len(batch) == _BATCH_FILES or size_bytes >= _BATCH_BYTES or match is matches[-1]:
            yield batch
            batch, size_bytes = [], 0


class DeliveryRound:
    def __init__(self, order: Round, destination: Destination, counted: CountedFiles, room: asyncio.Semaphore) -> None:
        """`room` bounds the pieces that are in memory."""
        self._order, self._destination, self._counted, self._room = order, destination, counted, room
        self._entries = destination.ledger.entries
        self._problems: dict[bytes, str] = {}
        self._unnamed: dict[bytes, Entry] = {}  # the entries whose drafts have yet to get their names
        self._taken_over: dict[bytes, bytes] = {}  # as in `Entry`, until that has been made
        self._no_room: OSError | None = None
        self._result = Delivered()

    async def deliver(self) -> tuple[Delivered, Offer]:
        destination, patterns = self._destination, Patterns(self._order.target.patterns)
        if not destination.ledger.is_as_left:
            self._counted.pages.forget()
        tree, in_use = await self._counted.read_listing(self._order.roots[0], patterns)
        matches, opened = await asyncio.to_thread(_matches, tree, in_use, patterns)
        await in_thread(destination.ledger.load, (match.path for match in matches))
        await self._install(await in_thread(destination.unfinished))
        for batch in _batches(await asyncio.to_thread(lambda: list(filter(self._is_due, matches)))):
            await self._deliver_batch(batch)
        await self.delete_unneeded_pieces()
        if self._problems:
            (path, problem), more = min(self._problems.items()), len(self._problems) - 1
            others = f" and {more:,} more file{'s' * (more > 1)}" if more else ""
            self._result.problem = f"{shown(self._place_of(path))}{others} at {self._order.target.site}: {problem}"
        return self._result, await asyncio.to_thread(self._offer, matches, opened)

    async def delete_unneeded_pieces(self) -> None:
        if kept := await in_thread(self._destination.kept_pieces):
            named, top = await self._counted.named.find(kept), self._place_of(b"")
            await in_thread(self._destination.ledger.load, (piece.path.removeprefix(top) for piece in named))
            needed = await asyncio.to_thread(lambda: {piece.digest for piece in named if not self._is_at_place(piece)})
            await in_thread(self._destination.delete_pieces, kept - needed)

    def _is_at_place(self, piece: Piece) -> bool:
        entry = self._entries.get(path := piece.path.removeprefix(self._place_of(b"")))
        return bool(entry and path not in self._unnamed and digest_at(entry.pieces, piece.number) == piece.digest)

    def _place_of(self, path: bytes) -> bytes:
        return self._destination.real + b"/" + path

    def _delivered(self, match: _Match) -> Entry | None:
        """The entry which shows that this very job has delivered this very version."""
        entry = self._entries.get(path := match.path)
        if not entry or path in self._unnamed or path in self._destination.ledger.of_earlier_tries:
            return None
        is_same = match.mark in entry.marks and (entry.stamp, entry.mode) == (match.stamp, match.file.mode)
        return entry if is_same else None

    def _is_due(self, match: _Match) -> bool:
        return not match.is_open and not self._delivered(match)

    def _note_problem(self, path: bytes, error: OSError | StoreError) -> None:
        """Only a failure that concerns this one file is noted. Any other ends the round."""
        if isinstance(error, StoreError) and error.code != "moved":
            raise error
        self._problems[path] = (error.strerror if isinstance(error, OSError) else None) or str(error)
        if isinstance(error, OSError) and error.errno in _FULL:
            self._no_room = error

    async def _deliver_batch(self, batch: list[_Match]) -> None:
        destination, drafted, present = self._destination, list[Entry](), list[Entry]()

        async def prepare(match: _Match) -> None:
            try:
                earlier, entry = await self._look_at(match)
                if entry:
                    present.append(entry)
                elif (waiting := self._unnamed.get(match.path)) and waiting.marks[0] == match.mark:
                    return
                else:
                    drafted.append(await self._write_draft(match, earlier))
                self._problems.pop(match.path, None)
            except (OSError, StoreError) as error:
                self._note_problem(match.path, error)

        async def prepare_together(matches: Sequence[_Match]) -> None:
            drafted.extend(await self._draft_small_files(matches))

        await for_each(
            batches(list(filter(self._is_small_and_new, batch)), _FILES_PER_TRIP), prepare_together, _FILES_AT_ONCE
        )
        done = {entry.path for entry in drafted}
        await for_each((match for match in batch if match.path not in done), prepare, _FILES_AT_ONCE)
        if drafted or present:
            await in_thread(destination.enter, drafted + present)
        for entry in drafted + present:
            if outdated := self._unnamed.pop(entry.path, None):
                await in_thread(destination.discard_draft, draft_name(outdated.path, outdated.marks[0]))
        for entry in present:
            await in_thread(destination.update_attributes, entry)
        await self._install(drafted)

    def _is_small_and_new(self, match: _Match) -> bool:
        is_stored = not any(is_in_place(extent.chunk) for extent in match.file.extents)
        return is_stored and match.file.size_bytes <= _SMALL_BYTES and match.path not in self._entries

    async def _draft_small_files(self, matches: Sequence[_Match]) -> list[Entry]:
        """In one trip to a thread, since trips cost more than such a file. It leaves out any that meets an obstacle."""
        destination, entries = self._destination, list[Entry]()

        def draft_all(contents: list[Parts]) -> None:
            for match, parts in zip(matches, contents, strict=True):
                name, size_bytes = draft_name(match.path, match.mark), match.file.size_bytes
                try:
                    if self._no_room or destination.status_of(match.path):
                        continue
                    entry = self._entry(match, hash_piece(parts, 0, size_bytes) if size_bytes else b"", True, None)
                    with closing(destination.begin_draft(name)) as fd:
                        for offset, data in parts:
                            write_all(fd, data, offset)
                        destination.finish_draft(fd, entry)
                    entries.append(entry)
                except OSError:
                    destination.discard_draft(name)

        async def read(match: _Match) -> Parts:
            """A copy, which does not keep its whole chunk in memory."""
            return [(at, memoryview(bytes(data))) for at, data in await self._counted.read_piece(match.file, 0)]

        async with self._room:
            await in_thread(draft_all, [await read(match) for match in matches])
        return entries

    async def _look_at(self, match: _Match) -> tuple[Stamp | None, Entry | None]:
        """Gives the stamp of the job's own version, if one lies there, and an entry if nothing has to be written."""
        destination, path = self._destination, match.path
        status, old, earlier = await in_thread(destination.status_of, path), self._entries.get(path), None
        if status and old and old.is_own:
            stamps = [old.earlier] if path in self._unnamed else [old.stamp, old.earlier]
            if await in_thread(lambda: destination.is_own(path, status, *stamps)):
                earlier = next(stamp for stamp in stamps if has_stamp(status, stamp))
        if old and path not in self._unnamed and (earlier or self._is_in_users_keeping(match, old)):
            # A cut may have packed the same bytes into other chunks.
            is_same = match.mark in old.marks or (old.stamp == match.stamp and await self._copy(match) == old.pieces)
            if is_same:
                return earlier, self._entry(match, old.pieces, old.is_own, earlier)
            if earlier == old.stamp != old.earlier and not await in_thread(self._is_unedited, old):
                earlier = None
        is_plausible = not status or status.st_size == match.file.size_bytes
        if not old and is_plausible and (pieces := await asyncio.to_thread(self._pieces_if_from_here, match, status)):
            return None, self._entry(match, pieces, False, None)
        if status and not earlier:
            if (equal := await self._pieces_if_equal(path, match.file, status)) is None:
                if (kept := await self._pieces_if_superseded(match)) is not None:
                    return None, self._entry(match, kept, False, None)
                return await self._take_over(path, status), None
            await in_thread(destination.share, path)
            now = await in_thread(destination.status_of, path)
            if not now or (now.st_ino, now.st_mtime_ns) != (status.st_ino, status.st_mtime_ns):
                raise in_the_way()
            return None, self._entry(match, equal, False, None)
        return earlier, None

    def _is_unedited(self, old: Entry) -> bool:
        """Before the file is replaced, since an edit may have kept its size and time."""
        numbers = range(count_pieces(old.stamp[0]))
        return all(self._destination.digest_of_piece(old.path, each) == digest_at(old.pieces, each) for each in numbers)

    def _is_in_users_keeping(self, match: _Match, old: Entry) -> bool:
        """Bytes that the job or its rerun has made anew are not, so they come again if the old copy has gone."""
        if old.stamp == match.stamp and match.path not in self._destination.ledger.of_earlier_tries:
            return True
        return bool(self._named_here(match))

    def _named_here(self, match: _Match) -> dict[int, bytes]:
        """By number: the digests of the pieces that the file takes from its own place."""
        pieces = (Piece.at(each.chunk) for each in match.file.extents if is_in_place(each.chunk))
        return {each.number: bytes.fromhex(each.digest) for each in pieces if each.path == self._place_of(match.path)}

    async def _pieces_if_superseded(self, match: _Match) -> bytes | None:
        """For a file that the job got from another and left alone, and that a third has since replaced there."""
        destination, inputs = self._destination, self._order.inputs
        given = await self._counted.given_at(inputs, match.path) if inputs else None
        if not given or (given.size_bytes, given.mtime_ns) != match.stamp:
            return None
        if not await in_thread(destination.was_taken_over, match.path, match.stamp):
            return None
        pieces = await self._copy(match)
        return pieces if await in_thread(destination.keeps_readable, match.path, pieces) else None

    async def _take_over(self, path: bytes, status: os.stat_result) -> Stamp:
        """Gives the stamp of what lies there, if the job goes on from others and started with that very file."""
        given = await self._counted.given_at(self._order.inputs, path) if self._order.inputs else None
        if not given or (pieces := await self._pieces_if_equal(path, given, status)) is None:
            raise in_the_way()
        await in_thread(self._destination.take_over, path, stamp := (status.st_size, status.st_mtime_ns))
        self._taken_over[path] = pieces
        return stamp

    def _pieces_if_from_here(self, match: _Match, status: os.stat_result | None) -> bytes:
        """For a file whose content is that of its own place, as when an earlier job has delivered it there."""
        file, named = match.file, self._named_here(match)
        if not named:
            return b""
        numbers = range(count_pieces(file.size_bytes))
        pieces = b"".join(named.get(number) or hash_piece([], number, file.size_bytes) for number in numbers)
        ranges = [(0, file.size_bytes)] if status else data_ranges(file)  # holes may be new, so a copy is compared
        return pieces if file.extents == extents_in_place(self._copy_of(match, pieces), ranges) else b""

    async def _pieces_if_equal(self, path: bytes, file: File, status: os.stat_result) -> bytes | None:
        """Compares what lies at the path with a file of the job's."""
        destination, pieces = self._destination, list[bytes]()
        if not stat.S_ISREG(status.st_mode) or status.st_size != file.size_bytes:
            return None
        for number in range(count_pieces(file.size_bytes)):
            async with self._room:
                parts = await self._counted.read_piece(file, number)
                pieces.append(await in_thread(hash_piece, parts, number, file.size_bytes))
                if pieces[-1].hex() != await in_thread(destination.digest_of_piece, path, number):
                    return None
        return b"".join(pieces)

    async def _write_draft(self, match: _Match, earlier: Stamp | None) -> Entry:
        if self._no_room:
            raise self._no_room
        destination, name = self._destination, draft_name(match.path, match.mark)
        try:
            with closing(await in_thread(destination.begin_draft, name)) as fd:
                entry = self._entry(match, await self._copy(match, fd), True, earlier)
                await in_thread(destination.finish_draft, fd, entry)
                return entry
        except BaseException:
            await in_thread(destination.discard_draft, name)
            raise

    async def _copy(self, match: _Match, fd: int | None = None) -> bytes:
        """Gives the digests of the file's pieces, and writes the content to `fd` if there is one."""
        file = match.file
        pieces = [b""] * count_pieces(file.size_bytes)

        def write(parts: Parts, number: int) -> None:
            pieces[number] = hash_piece(parts, number, file.size_bytes)
            if fd is not None:
                for offset, data in parts:
                    write_all(fd, data, offset)

        async def copy(number: int) -> None:
            async with self._room:
                await in_thread(write, await self._counted.read_piece(file, number), number)

        await for_each(range(len(pieces)), copy, _PIECES_AT_ONCE)
        return b"".join(pieces)

    def _copy_of(self, match: _Match, pieces: bytes) -> DeliveredFile:
        file, site, place = match.file, self._order.target.site, self._place_of(match.path)
        return DeliveredFile(
            path=file.path, site=site, place=place, size_bytes=file.size_bytes, pieces=pieces, links=match.links
        )

    def _entry(self, match: _Match, pieces: bytes, is_own: bool, earlier: Stamp | None) -> Entry:
        in_place = extents_in_place(self._copy_of(match, pieces), data_ranges(match.file))
        marks = match.mark, mark_of(match.file.size_bytes, in_place)
        old = self._entries.get(match.path)
        taken_over = self._taken_over.get(match.path, old.taken_over if old else b"")
        return Entry(match.path, match.stamp, match.file.mode, pieces, marks, is_own, earlier, taken_over)

    async def _install(self, entries: list[Entry]) -> None:
        named = defaultdict[bytes, list[Piece]](list)
        for piece in await self._counted.named.find({self._place_of(each.path) for each in entries if each.earlier}):
            named[piece.path].append(piece)

        errors: dict[bytes, OSError] = {}

        def install(some: Sequence[Entry]) -> None:
            for entry in some:
                try:
                    self._destination.install(entry, named.get(self._place_of(entry.path), ()))
                except OSError as error:
                    errors[entry.path] = error

        await for_each(batches(entries, _FILES_PER_TRIP), lambda some: in_thread(install, some), _FILES_AT_ONCE)
        for entry in entries:
            if error := errors.get(entry.path):
                self._unnamed[entry.path] = entry
                self._note_problem(entry.path, error)
            else:
                self._result.written_files += 1
                self._result.written_bytes += entry.stamp[0]
        await in_thread(self._destination.sync)

    def _offer(self, matches: list[_Match], opened: set[bytes]) -> Offer:
        staying, offered, dropped = list[_Match](), list[tuple[File, bytes, DeliveredFile]](), set[bytes]()
        for match in matches:
            extents = match.file.extents
            if match.is_open or not (entry := self._delivered(match)):
                staying.append(match)
            elif match.mark == entry.marks[1] and all(_names_copy(each.chunk, match.path) for each in extents):
                dropped.add(match.file.path)
            else:
                offered.append((match.file, match.path, self._copy_of(match, entry.pieces)))
        offered = [each for each in offered if each[0].path not in dropped]
        earlier = self._counted.pages.settle((match.file for match in staying), offered)
        return [
            *((path, DeliveredFile(path=copy.path) if copy.path in opened else copy) for path, copy in earlier),
            *((path, copy) for _, path, copy in offered),
            *((each.path, DeliveredFile(path=each.file.path)) for each in staying if each.file.path not in dropped),
        ]


def _names_copy(chunk: str, path: bytes) -> bool:
    """Whether it is a piece of the file that was delivered under this path, here or to another of the destinations."""
    return is_in_place(chunk) and Piece.at(chunk).path.endswith(b"/" + path)
