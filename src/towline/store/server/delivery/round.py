"""Brings one directory up to date with one checkpoint or output. A file that cannot be written holds up no other."""

import asyncio
import errno
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from towline.host.tasks import batches, for_each
from towline.protocol.delivery import STATE_NAME, Delivered, DeliveredFile, Round
from towline.store.api import StoreError
from towline.store.in_place import Piece, digest_at, is_in_place
from towline.store.server.delivery.changed_pages import Offer
from towline.store.server.delivery.content import CountedFiles, Parts, SourceError, hash_piece
from towline.store.server.delivery.copies import digests_in
from towline.store.server.delivery.destination import Destination, Draft
from towline.store.server.delivery.judging import Found, Judge
from towline.store.server.delivery.ledger import ENTRIES_PER_BATCH, Entry
from towline.store.server.delivery.matches import Match, OtherNames, find_matches
from towline.store.server.delivery.neighbours import EARLIER_JOBS
from towline.store.server.site_calls import in_thread, turn
from towline.store.server.site_files import closing, shown
from towline.store.tree import File
from towline.store.tree_out import write_all
from towline.store.tree_patterns import Patterns

_FILES_AT_ONCE = 8
_FILES_PER_TRIP, _SMALL_BYTES = 64, 64 << 10  # together they take the memory of one piece
_BATCH_BYTES = 256 << 20  # so much shares the syncs of the ledger
_FULL = (errno.ENOSPC, errno.EDQUOT)


def _batches(matches: list[Match]) -> Iterator[list[Match]]:
    batch, size_bytes = list[Match](), 0
    for match in matches:
        batch.append(match)
        size_bytes += match.file.size_bytes
        if len(batch) == ENTRIES_PER_BATCH or size_bytes >= _BATCH_BYTES or match is matches[-1]:
            yield batch
            batch, size_bytes = [], 0


class DeliveryRound:
    def __init__(self, order: Round, destination: Destination, counted: CountedFiles, unrecorded: list[Entry]) -> None:
        """`unrecorded` outlasts the round. It has the files whose names are synced, and which the ledger refused."""
        self._order, self._destination, self._counted, self._unrecorded = order, destination, counted, unrecorded
        self._ledger, self._judge = destination.ledger, Judge(order, destination, counted)
        self._problems: dict[bytes, str] = {}
        self._no_room: OSError | None = None
        self._result, self.other_names = Delivered(), OtherNames()

    async def deliver(self) -> tuple[Delivered, Offer]:
        if self._unrecorded:
            await in_thread(self._record_earlier_names)
        patterns = Patterns(self._order.target.patterns, exclude=[STATE_NAME.decode()])
        tree, in_use = await self._counted.read_listing(self._order.roots[0], patterns)
        matches, opened = await asyncio.to_thread(find_matches, tree, in_use, patterns, self.other_names)
        await in_thread(self._ledger.load, (match.path for match in matches))
        for batch in _batches(await asyncio.to_thread(lambda: list(filter(self._is_due, matches)))):
            await self._deliver_batch(batch)
        # A job that fails may get no round after that of its output.
        await in_thread(lambda: self._destination.replaced.settle(is_due=self._order.is_of_output))
        await self.delete_unneeded_pieces()
        if self._problems:
            self._result.problem = await in_thread(self._describe_problems)
        return self._result, await in_thread(self._offer, matches, opened)

    async def delete_unneeded_pieces(self) -> None:
        destination = self._destination

        def is_at(path: bytes, piece: Piece) -> bool:
            entry = self._ledger.entries.get(path)
            is_listed = entry is not None and digest_at(entry.pieces, piece.number) == piece.digest
            return is_listed and destination.has_piece(path, piece.number, piece.digest)

        def needed_of(named: set[Piece]) -> set[str]:
            paths = {piece: destination.path_named_by(piece) for piece in named}
            self._ledger.load(paths.values())
            return {piece.digest for piece, path in paths.items() if not is_at(path, piece)}

        if kept := await in_thread(destination.kept_pieces):
            needed = await in_thread(needed_of, await self._counted.named.find(kept))
            await in_thread(destination.delete_pieces, kept - needed)

    def _delivered(self, match: Match) -> Entry | None:
        """The entry which shows that this very job has delivered this very version, or has got it as dropped."""
        entry = self._ledger.entries.get(match.path)
        if not entry or entry.state == "drafted" or match.path in self._ledger.of_earlier_tries:
            return None
        if entry.state == "inherited" and not all(is_in_place(extent.chunk) for extent in match.file.extents):
            return None
        is_same = match.mark in entry.marks and (entry.stamp, entry.mode) == (match.stamp, match.file.mode)
        return entry if is_same else None

    def _is_due(self, match: Match) -> bool:
        return not match.is_open and not self._delivered(match)

    def _note_problem(self, path: bytes, error: OSError | StoreError) -> None:
        """Only a failure that concerns this one file is noted. Any other ends the round."""
        if isinstance(error, StoreError) and not isinstance(error, SourceError):
            raise error
        self._problems[path] = (error.strerror if isinstance(error, OSError) else None) or str(error)
        if isinstance(error, OSError) and error.errno in _FULL:
            self._no_room = error

    def _describe_problems(self) -> str:
        destination, (path, problem), more = self._destination, min(self._problems.items()), len(self._problems) - 1
        others = f" and {more:,} more file{'s' * (more > 1)}" if more else ""
        if self._no_room and destination.keeps_for_earlier_jobs():
            problem += (
                f". {shown(destination.place_of(STATE_NAME + b'/' + EARLIER_JOBS))} holds replaced data for earlier"
                " tries, earlier legs and branches. Delete it if you no longer need their files"
            )
        return f"{shown(destination.place_of(path))}{others} at {self._order.target.site}: {problem}"

    async def _deliver_batch(self, batch: list[Match]) -> None:
        drafts, present = list[Draft](), list[Entry]()

        async def prepare(match: Match) -> None:
            try:
                if isinstance(verdict := await self._judge.look_at(match), Entry):
                    present.append(verdict)
                else:
                    drafts.append(await self._write_draft(match, verdict))
            except (OSError, StoreError) as error:
                self._note_problem(match.path, error)

        async def prepare_together(matches: Sequence[Match]) -> None:
            drafts.extend(await self._draft_small_files(matches))

        small = [each for each in batch if self._is_small_and_new(each) and not await self._judge.is_as_given(each)]
        await for_each(batches(small, _FILES_PER_TRIP), prepare_together, _FILES_AT_ONCE)
        done = {draft.entry.path for draft in drafts}
        await for_each((match for match in batch if match.path not in done), prepare, _FILES_AT_ONCE)
        if entries := present + await self._install(drafts):
            await in_thread(self._record, entries)

    def _record(self, entries: list[Entry]) -> None:
        self._destination.sync()
        self._unrecorded[:] = entries
        self._ledger.add(entries)
        self._unrecorded.clear()

    def _record_earlier_names(self) -> None:
        """The room that the ledger reserves is of no use on a file system that copies on write."""
        ledger = self._ledger

        def is_as_drafted(entry: Entry) -> bool:
            old = ledger.entries.get(entry.path)
            is_same = old is not None and (old.state, old.marks, old.stamp) == ("drafted", entry.marks, entry.stamp)
            return is_same and entry.path not in ledger.sealed

        ledger.load(entry.path for entry in self._unrecorded)
        if entries := list(filter(is_as_drafted, self._unrecorded)):
            ledger.add(entries)
        self._unrecorded.clear()

    def _is_small_and_new(self, match: Match) -> bool:
        if self._order.later_jobs:
            return False
        is_stored = not any(is_in_place(extent.chunk) for extent in match.file.extents)
        return is_stored and match.file.size_bytes <= _SMALL_BYTES and match.path not in self._ledger.entries

    async def _draft_small_files(self, matches: Sequence[Match]) -> list[Draft]:
        """In one trip to a thread, since trips cost more than such a file. It leaves out any that meets an obstacle."""
        destination, drafts = self._destination, list[Draft]()

        def draft_all(contents: list[Parts]) -> None:
            for match, parts in zip(matches, contents, strict=True):
                size_bytes = match.file.size_bytes
                try:
                    if self._no_room or destination.status_of(match.path):
                        continue
                    with closing(destination.begin_draft(match.path, match.folder_modes)) as fd:
                        for offset, data in parts:
                            write_all(fd, data, offset)
                        pieces = hash_piece(parts, 0, size_bytes) if size_bytes else b""
                        drafts.append(self._finish_draft(fd, match, pieces, None))
                except OSError:
                    destination.discard_draft(match.path)

        async def read(match: Match) -> Parts:
            """A copy, which does not keep its whole chunk in memory."""
            return [(at, memoryview(bytes(data))) for at, data in await self._counted.read_piece(match.file, 0)]

        async with turn(self._counted.room):
            await in_thread(draft_all, [await read(match) for match in matches])
        return drafts

    async def _write_draft(self, match: Match, replaced: Found | None) -> Draft:
        if self._no_room:
            raise self._no_room
        try:
            with closing(await in_thread(self._destination.begin_draft, match.path, match.folder_modes)) as fd:
                return await in_thread(
                    self._finish_draft, fd, match, await self._counted.copy(match.file, fd), replaced
                )
        except BaseException:
            await in_thread(self._destination.discard_draft, match.path)
            raise

    def _finish_draft(self, fd: int, match: Match, pieces: bytes, replaced: Found | None) -> Draft:
        entry = replace(self._judge.entry_for(match, pieces, replaced), state="drafted")
        if replaced:
            entry.replaces, entry.changed_ns = replaced.pieces, replaced.status.st_ctime_ns
        return self._destination.finish_draft(fd, entry, replaced.status if replaced else None)

    async def _install(self, drafts: list[Draft]) -> list[Entry]:
        """All that takes long comes before the first name is given, so that the names are soon recorded."""
        destination, ledger, entries = self._destination, self._ledger, list[Entry]()
        replacing, named = [each for each in drafts if each.replaced], defaultdict[str, list[Piece]](list)

        def replaced_digests(draft: Draft) -> set[str]:
            return {digest for _, digest in digests_in(draft.entry.replaces or b"")}

        def keep_pieces(draft: Draft) -> None:
            destination.keep_replaced_pieces(
                draft, [p for each in replaced_digests(draft) for p in named.get(each, ())]
            )

        for piece in await self._counted.named.find({each for draft in replacing for each in replaced_digests(draft)}):
            named[piece.digest].append(piece)
        await self._for_each_draft(replacing, keep_pieces)
        if self._order.later_jobs:  # one of them may have overtaken the writing of these drafts
            check = self._judge.require_no_later_version
            await self._for_each_draft(drafts, lambda draft: check(draft.entry.path, draft.entry.stamp))
        drafts = [each for each in drafts if each.entry.path not in self._problems]
        intended = (each.entry for each in drafts)
        if new := [each for each in intended if each != ledger.entries.get(each.path) or each.path in ledger.sealed]:
            await in_thread(ledger.add, new)
        await self._for_each_draft(drafts, lambda draft: entries.append(destination.install(draft)))
        self._result.written_files += len(entries)
        self._result.written_bytes += sum(entry.stamp[0] for entry in entries)
        return entries

    async def _for_each_draft(self, drafts: list[Draft], work: Callable[[Draft], object]) -> None:
        def work_on(some: Sequence[Draft]) -> None:
            for draft in some:
                try:
                    work(draft)
                except OSError as error:
                    self._note_problem(draft.entry.path, error)
                    self._destination.discard_draft(draft.entry.path)

        await for_each(batches(drafts, _FILES_PER_TRIP), lambda some: in_thread(work_on, some), _FILES_AT_ONCE)

    def _is_dropped(self, match: Match, entry: Entry) -> bool:
        if entry.state == "inherited":
            return True
        chunks = (extent.chunk for extent in match.file.extents)
        return match.mark == entry.marks[1] and all(self._judge.names_copy(chunk, match.path) for chunk in chunks)

    def _offer(self, matches: list[Match], opened: set[bytes]) -> Offer:
        staying, offered, dropped = list[Match](), list[tuple[File, bytes, DeliveredFile]](), set[bytes]()
        site, real = self._order.target.site, self._destination.real
        for match in matches:
            if match.is_open or not (entry := self._delivered(match)):
                staying.append(match)
            elif self._is_dropped(match, entry):
                dropped.add(match.file.path)
            else:
                (copy := match.copy_at(site, real, entry.pieces)).changed_ns = entry.changed_ns
                offered.append((match.file, match.path, copy))
        offered = [each for each in offered if each[0].path not in dropped]
        earlier = self._counted.pages.settle((match.file for match in staying), offered)
        return [
            *((path, DeliveredFile(path=copy.path) if copy.path in opened else copy) for path, copy in earlier),
            *((path, copy) for _, path, copy in offered),
            *((each.path, DeliveredFile(path=each.file.path)) for each in staying if each.file.path not in dropped),
        ]
