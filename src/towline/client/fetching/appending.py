"""The only code that appends to a user's file. It notes its intention first, uses O_APPEND, and never truncates."""

import contextlib
import mmap
import os
import stat
from collections.abc import Iterator

from blake3 import blake3

from towline.client.fetching.contents import common_length
from towline.client.fetching.ledger import VOID, Lines, Pending, Piece, Table, load_ledger, save_ledger
from towline.client.fetching.plan import Adding, FileStep, Way
from towline.client.fetching.record import state_folder
from towline.client.fetching.transfer import changed_meanwhile, opened, opened_to_write, status_of
from towline.protocol.base import Refusal

_TIME_STEPS_NS = (1, 100, 10**3, 10**9)  # to which file systems cut a time


class Appends:
    """One job's appends to the files of one directory. The caller holds that directory's lock."""

    def __init__(self, directory: bytes, job: str, notes: list[str]) -> None:
        self._ledger, self._job, self._notes = load_ledger(directory), job, notes
        self._at_risk: list[bytes] = []  # files in which only the ledger would show that the lines are there
        self._has_news = False

    def intend(self, step: FileStep) -> None:
        """Moves the step's start past the lines that the file turns out to have."""
        adding, real, end = step.adding, step.names[0], step.file.size_bytes
        assert adding
        status = status_of(real)
        size = status.st_size if status and stat.S_ISREG(status.st_mode) else None
        if step.way is Way.APPEND and size is None and not adding.has_whole:
            raise changed_meanwhile(real)
        known = self._ledger.tables.get(adding.name)
        if known and step.way is Way.APPEND and (size is None or self._was_put_back(adding, known, size)):
            self._begin_again(adding, known)
        if end == adding.sent_bytes and not (known and self._job in known.jobs):
            return
        table = self._ledger.tables[adding.name] = known or Table(size or 0)
        self._has_news = True
        if step.way is not Way.APPEND:
            table.jobs[self._job] = Lines(VOID)
            return self._at_risk.append(real)
        if adding.follows_a_try:
            self._notes.append(
                f"{os.fsdecode(real)} has others' changes, so any lines of the job's earlier try stay in it"
            )
        if (earlier := table.jobs.get(self._job)) and earlier.only_below is not None:
            if adding.start > adding.sent_bytes:  # it has begun again since the plan, so the draft lacks lines
                raise changed_meanwhile(real)
            until = min(earlier.only_below, size or 0)
            if size and _unexplained_bytes(table, size - until) >= earlier.end - adding.sent_bytes:
                until = size  # the file that was missing may have come back
            adding.lines = _lines_left(step, earlier, until, table)
        elif not (adding.has_whole or adding.is_put_back):  # another append may have closed a pending one meanwhile
            adding.lines = table.jobs.get(self._job, adding.lines)
        lines = table.jobs[self._job] = adding.lines
        table.unknown_bytes = min(table.unknown_bytes, size or 0)
        if size is not None and lines.end < end:
            self._skip_what_is_there(step, table, lines, size)
        for other in table.jobs.values():
            if other.pending and other.pending.until is None:
                other.pending.until = size or 0
        # Lines that come again keep their pieces, since other jobs' inputs may hold some of those.
        again = earlier.pieces if earlier and earlier is not lines else []
        for piece_end in [*(piece.end for piece in again), end]:
            if (hashed := lines.pieces[-1].end if lines.pieces else adding.start) < piece_end <= end:
                lines.pieces.append(_piece(step.draft, hashed, piece_end))
        lines.pending = Pending(end, adding.sent_bytes if size is None else size) if lines.end < end else None
        if lines.pending and (known or size not in (None, lines.end) or (size and not step.old)):
            self._at_risk.append(real)

    def _was_put_back(self, adding: Adding, table: Table, size: int) -> bool:
        """Whether the file is as it was submitted, though lines have been added to that very version."""
        has_had_lines = any(lines.sent == adding.sent for lines in table.jobs.values())
        has_had_own = self._job in table.jobs and table.jobs[self._job].end > size
        return adding.is_put_back and size == adding.sent_bytes and (has_had_lines or has_had_own)

    def _begin_again(self, adding: Adding, table: Table) -> None:
        """The file starts from this job's input, so the other jobs' lines are due again, unless that has them."""
        table.found, self._has_news = [], True
        for job in table.jobs.keys() - {self._job, *adding.earlier_tries}:
            table.jobs[job].only_below = adding.sent_bytes

    def _skip_what_is_there(self, step: FileStep, table: Table, lines: Lines, size: int) -> None:
        assert step.adding
        if not size or not (lines.pending or step.adding.may_be_there):
            return
        with _mapped(step.draft) as draft, _mapped(step.names[0]) as file:
            if lines.pending:
                lines.end += _written_bytes(draft[lines.end : lines.pending.end], file, lines.pending)
            elif found := _find_unrecorded(step, draft[lines.end :], file, table):
                table.found.append(found)
                lines.end += found[1] - found[0]
                self._notes.append(
                    f"{os.fsdecode(step.names[0])} has lines of the job already, though no fetch of them is recorded."
                    " They were not added again"
                )

    def save_intentions(self, *, is_last_copy: bool) -> None:
        """Refuses if a repeated fetch could not tell what this one has appended, unless the lines would be lost."""
        try:
            if self._has_news:
                save_ledger(self._ledger)
        except OSError as error:
            if self._at_risk and not is_last_copy:
                raise Refusal(
                    f"the job's lines were not added to {os.fsdecode(self._at_risk[0])}, since that cannot be recorded"
                    f" in {state_folder()}: {error.strerror}. Make room there, or set XDG_STATE_HOME to another place",
                    "cannot_write",
                ) from None

    def note_done(self, step: FileStep, pieces: list[Piece] | None = None) -> None:
        """`pieces` describe the lines, if the file was replaced."""
        assert step.adding
        if (table := self._ledger.tables.get(step.adding.name)) and self._job in table.jobs:
            lines = Lines(step.file.size_bytes, step.adding.lines.pieces if pieces is None else pieces)
            lines.sent = step.adding.sent if lines.end > step.adding.sent_bytes else None
            table.jobs[self._job] = lines

    def save(self) -> None:
        with contextlib.suppress(OSError):  # the intentions and the files say the same
            if self._has_news:
                save_ledger(self._ledger)


def pieces_in(real: bytes, start: int, end: int) -> list[Piece]:
    return [_piece(real, start, end)] if start < end and os.access(real, os.R_OK) else []


def append(step: FileStep) -> None:
    """Appends in a single write where the system allows, so that no other program's lines come in between."""
    assert step.adding
    if (offset := step.adding.lines.end) >= step.file.size_bytes:
        return
    with _mapped(step.draft) as data, opened_to_write(step.names[0], os.O_WRONLY | os.O_APPEND) as fd:
        while offset < step.file.size_bytes:
            with memoryview(data)[offset : step.file.size_bytes] as rest:
                offset += os.write(fd, rest)


def _piece(real: bytes, start: int, end: int) -> Piece:
    with _mapped(real) as data, memoryview(data)[start:end] as lines:
        return Piece(start, end, blake3(lines).hexdigest(16))


def _written_bytes(lines: bytes, file: mmap.mmap, pending: Pending) -> int:
    """How many bytes of an interrupted append the file has. Others may have appended before or after it."""
    until = len(file) if pending.until is None else min(pending.until, len(file))
    if file.find(lines, pending.at, until) >= 0:
        return len(lines)
    found = file[pending.at : min(pending.at + len(lines), until)]
    common = lines[: common_length(found, lines)]
    if pending.at + len(common) == len(file):
        return len(common)
    whole_pages = len(common) - (pending.at + len(common)) % mmap.PAGESIZE  # a killed write ends at a page boundary
    return max(common.rfind(b"\n") + 1, whole_pages)


def _find_unrecorded(step: FileStep, lines: bytes, file: mmap.mmap, table: Table) -> tuple[int, int] | None:
    """Where a fetch whose ledger is lost has put the job's lines, or all that it had written by then."""
    assert step.adding
    start, until = step.adding.sent_bytes, table.unknown_bytes
    if len(file) == step.file.size_bytes:  # a fetch that leaves just the job's file also gives it the job's time
        mtime_ns, wanted_ns = os.lstat(step.names[0]).st_mtime_ns, step.file.mtime_ns
        if all(mtime_ns != wanted_ns - wanted_ns % step_ns for step_ns in _TIME_STEPS_NS):
            return None
    if found := _unclaimed(lines, file, start, until, table):
        return found
    is_start = 0 < until - start < len(lines) and not table.found and lines.startswith(file[start:until])
    return (start, until) if is_start else None


def _unexplained_bytes(table: Table, grown_bytes: int) -> int:
    """How much of what the file has gained since it began again is surely not from a fetch."""
    fetched = [lines for lines in table.jobs.values() if lines.only_below is None]
    if any(lines.pending for lines in fetched):
        return 0
    return grown_bytes - sum(lines.end - lines.sent[0] for lines in fetched if lines.sent)


def _lines_left(step: FileStep, earlier: Lines, until: int, table: Table) -> Lines:
    """Those of the job's `earlier` lines that came back with the input of a job that was submitted after them."""
    assert step.adding
    left = Lines(start := step.adding.sent_bytes)
    if min(until, step.file.size_bytes) <= start:
        return left
    with _mapped(step.draft) as draft, _mapped(step.names[0]) as file:
        for piece_end in [piece.end for piece in earlier.pieces] or [earlier.end]:
            end = min(piece_end, step.file.size_bytes)
            if end <= left.end or not (found := _unclaimed(draft[left.end : end], file, start, until, table)):
                break
            table.found.append(found)
            left.end = end
    return left


def _unclaimed(lines: bytes, file: mmap.mmap, start: int, until: int, table: Table) -> tuple[int, int] | None:
    for at in _places_of(lines, file, start, until):
        is_free = all(end <= at or at + len(lines) <= begin for begin, end in table.found)
        if is_free and (at == start or file[at - 1 : at] == b"\n"):
            return at, at + len(lines)
    return None


def _places_of(lines: bytes, file: mmap.mmap, start: int, end: int) -> Iterator[int]:
    while (start := file.find(lines, start, end)) >= 0:
        yield start
        start += 1


def _mapped(real: bytes) -> mmap.mmap:
    with opened(real, os.O_RDONLY | os.O_NONBLOCK) as fd:
        return mmap.mmap(fd, 0, prot=mmap.PROT_READ)
