"""The only code that appends to a user's file. It notes its intention first, uses O_APPEND, and never truncates."""

import contextlib
import mmap
import os
import stat

from blake3 import blake3

from towline.client.fetching.contents import common_length
from towline.client.fetching.ledger import VOID, Lines, Pending, Piece, Table, Unreached, load_ledger, save_ledger
from towline.client.fetching.merging import needs_a_choice
from towline.client.fetching.plan import Adding, FileStep, Way
from towline.client.fetching.receipts import Receipt
from towline.client.fetching.record import state_folder
from towline.client.fetching.transfer import changed_meanwhile, naming, opened, opened_to_write, status_of
from towline.protocol.base import Refusal


class Appends:
    """One job's appends to the files of one directory. The caller holds that directory's lock."""

    def __init__(self, directory: bytes, job: str, receipt: Receipt) -> None:
        self._ledger, self._job, self._receipt = load_ledger(directory), job, receipt
        self._at_risk: list[bytes] = []  # files in which only the ledger would show that the lines are there
        self._gaining: set[bytes] = set()  # files that get lines which they lack
        self._only_fetched: set[bytes] = set()  # files that have begun again, and to which only fetches have added
        self._has_news = False
        self._unreached = Unreached(directory)

    def intend(self, step: FileStep) -> None:
        """Moves the step's start past the lines that an interrupted append has written."""
        adding, real, end = step.adding, step.names[0], step.file.size_bytes
        assert adding
        status = status_of(real)
        size = status.st_size if status and stat.S_ISREG(status.st_mode) else None
        if step.way is Way.APPEND and _is_outdated(adding, size, end):
            raise changed_meanwhile(real)
        if status and self._ledger.left.get(adding.name) == (size, status.st_mtime_ns):
            self._only_fetched.add(adding.name)
        if known := self._ledger.tables.get(adding.name):
            is_gone = step.way is Way.APPEND and (size is None or self._was_put_back(adding, known, size))
            if is_gone or adding.begins_again:
                self._begin_again(adding, known)
        if end == adding.sent_bytes and not (known and self._job in known.jobs):
            return
        table = self._ledger.tables[adding.name] = known or Table()
        self._has_news = True
        if step.way is not Way.APPEND:
            table.jobs[self._job] = Lines(VOID)
            self._gaining.add(adding.name)
            return self._at_risk.append(real)
        if (earlier := table.jobs.get(self._job)) and earlier.only_below is not None:
            if adding.start > adding.sent_bytes:  # it has begun again since the plan, so the draft lacks lines
                raise changed_meanwhile(real)
        elif not (adding.has_whole or adding.is_put_back):  # another append may have closed a pending one meanwhile
            adding.lines = table.jobs.get(self._job, adding.lines)
        lines = table.jobs[self._job] = adding.lines
        if adding.is_all_there:
            lines.end = end
        elif size and lines.pending and lines.end < end:
            lines.end += self._interrupted_bytes(step, adding, lines.pending)
        for other in table.jobs.values():
            if other.pending and other.pending.until is None:
                other.pending.until = size or 0
        if (hashed := lines.pieces[-1].end if lines.pieces else adding.start) < end:
            lines.pieces.append(_piece(step.draft, hashed, end))
            self._gaining.add(adding.name)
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
        self._only_fetched.add(adding.name)
        self._has_news = True
        for job in table.jobs.keys() - {self._job, *adding.earlier_tries}:
            table.jobs[job].only_below = adding.sent_bytes

    def _interrupted_bytes(self, step: FileStep, adding: Adding, pending: Pending) -> int:
        """Lines that lie where the append was to begin are its own. Further on, they may be others' equal lines."""
        with _mapped(step.draft) as draft, _mapped(step.names[0]) as file:
            lines = draft[adding.lines.end : pending.end]
            until = len(file) if pending.until is None else min(pending.until, len(file))
            if file.find(lines, pending.at, until) > pending.at and not adding.is_forced:
                doubt = "has gained lines that equal those which a killed fetch was about to add"
                raise needs_a_choice(self._job, f"{os.fsdecode(step.names[0])} {doubt}")
            return _written_bytes(lines, file, pending.at, until)

    def save_intentions(self, steps: list[FileStep], *, is_last_copy: bool) -> None:
        """Refuses if a repeated fetch could not tell what this one has appended, unless the lines would be lost."""
        if self._gaining and self._receipt.has_been_overtaken() and not is_last_copy:
            raise changed_meanwhile(min(self._gaining))
        if self._gaining and not self._receipt.exists:
            with contextlib.suppress(*[Refusal] * is_last_copy), naming(self._receipt.directory):
                self._receipt.tell_its_holder()
        try:
            if self._has_news:
                save_ledger(self._ledger)
                self._unreached.write(self._job, [step.adding.name for step in steps if step.adding])
                self._receipt.note(self._gaining)
        except OSError as error:
            self._unreached.remove()
            if self._at_risk and not is_last_copy:
                raise Refusal(
                    f"the job's lines were not added to {os.fsdecode(self._at_risk[0])}, since that cannot be recorded"
                    f" in {state_folder()}: {error.strerror}. Make room there, or set XDG_STATE_HOME to another place",
                    "cannot_write",
                ) from None
            self._receipt.void()

    def note_begun(self, step: FileStep) -> None:
        if step.adding and self._has_news:
            self._unreached.reach(step.adding.name)

    def note_done(self, step: FileStep, pieces: list[Piece] | None = None) -> None:
        """`pieces` describe the lines, if the file was replaced."""
        assert step.adding
        name, status = step.adding.name, os.lstat(step.names[0])
        if name in self._only_fetched:
            self._ledger.left[name] = status.st_size, status.st_mtime_ns
        if (table := self._ledger.tables.get(name)) and self._job in table.jobs:
            lines = Lines(step.file.size_bytes, step.adding.lines.pieces if pieces is None else pieces)
            lines.sent = step.adding.sent if lines.end > step.adding.sent_bytes else None
            table.jobs[self._job] = lines

    def note_all_done(self) -> None:
        if self._has_news:
            self._unreached.remove()

    def note_stopped(self, steps: list[FileStep]) -> None:
        """After an error. What the files gain from now on is not the job's, though it may equal the job's lines."""
        for step in steps:
            if step.adding and (pending := step.adding.lines.pending):
                with contextlib.suppress(OSError):
                    pending.until = status.st_size if (status := status_of(step.names[0])) else 0

    def save(self) -> None:
        with contextlib.suppress(OSError):  # the intentions and the files say the same
            if self._has_news:
                save_ledger(self._ledger)


def _is_outdated(adding: Adding, size: int | None, end: int) -> bool:
    """Whether the file has changed since the plan was made, in a way that calls for another."""
    if size is None:
        return not adding.has_whole
    is_due = adding.lines.end < end and not adding.is_all_there
    return is_due and bool(adding.doubt) and not adding.is_forced and size != adding.lines.end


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


def _written_bytes(lines: bytes, file: mmap.mmap, at: int, until: int) -> int:
    """How many bytes the file has of an interrupted append that began `at`. Others may have appended after it."""
    common = lines[: common_length(file[at : min(at + len(lines), until)], lines)]
    if common == lines or at + len(common) == len(file):
        return len(common)
    whole_pages = len(common) - (at + len(common)) % mmap.PAGESIZE  # a killed write ends at a page boundary
    return max(common.rfind(b"\n") + 1, whole_pages)


def _mapped(real: bytes) -> mmap.mmap:
    with opened(real, os.O_RDONLY | os.O_NONBLOCK) as fd:
        return mmap.mmap(fd, 0, prot=mmap.PROT_READ)
