"""The only code that appends to a user's file. It notes its intention first, uses O_APPEND, and never truncates."""

import contextlib
import mmap
import os
import stat

from blake3 import blake3

from towline.client.fetching.ledger import VOID, Lines, Pending, Piece, Progress, Table, load_ledger, save_ledger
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
        self._progress = Progress(directory)
        self._starts: dict[bytes, int] = {}  # by file: where in the job's file its append begins

    def intend(self, step: FileStep) -> None:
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
        lines.branched_from = adding.branched_from
        if adding.is_all_there:
            lines.end = end
        elif lines.pending and lines.end < end and lines.pending.may_be_in(size or 0) and not adding.is_forced:
            raise changed_meanwhile(real)
        self._starts[adding.name] = lines.end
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

    def save_intentions(self, steps: list[FileStep], *, is_last_copy: bool) -> None:
        """Refuses if a repeated fetch could not tell what this one has appended, unless the lines would be lost."""
        if self._gaining and self._receipt.has_been_overtaken() and not is_last_copy:
            raise changed_meanwhile(min(self._gaining))
        if self._gaining and not self._receipt.exists:
            with contextlib.suppress(*[Refusal] * is_last_copy), naming(self._receipt.directory):
                self._receipt.tell_its_holder()
        try:
            if self._has_news:
                self._progress.start(self._ledger, self._job, [step.adding.name for step in steps if step.adding])
                self._receipt.note(self._gaining)
        except OSError as error:
            self._progress.remove()
            if self._at_risk and not is_last_copy:
                raise Refusal(
                    f"the job's lines were not added to {os.fsdecode(self._at_risk[0])}, since that cannot be recorded"
                    f" in {state_folder()}: {error.strerror}. Make room there, or set XDG_STATE_HOME to another place",
                    "cannot_write",
                ) from None
            self._receipt.void()

    def note_begun(self, step: FileStep) -> None:
        assert step.adding
        self._progress.note(step.adding.name, is_done=False)

    def note_done(self, step: FileStep, pieces: list[Piece] | None = None) -> None:
        """`pieces` describe the lines, if the file was replaced."""
        assert step.adding
        self._progress.note(step.adding.name, is_done=True)
        self.note_left(step)
        if (table := self._ledger.tables.get(step.adding.name)) and self._job in table.jobs:
            lines = Lines(step.file.size_bytes, step.adding.lines.pieces if pieces is None else pieces)
            lines.sent = step.adding.sent if lines.end > step.adding.sent_bytes else None
            lines.branched_from, table.jobs[self._job] = step.adding.branched_from, lines

    def note_left(self, step: FileStep) -> None:
        assert step.adding
        if step.adding.name in self._only_fetched:
            status = os.lstat(step.names[0])
            self._ledger.left[step.adding.name] = status.st_size, status.st_mtime_ns

    def note_stopped(self, steps: list[FileStep]) -> None:
        """After an error, the counts that the writes returned say what is there, if the file's size bears them out."""
        for step in steps:
            if (adding := step.adding) and (pending := adding.lines.pending) and adding.name in self._starts:
                written, adding.lines.end = adding.lines.end - self._starts[adding.name], self._starts[adding.name]
                with contextlib.suppress(OSError):
                    pending.until = status.st_size if (status := status_of(step.names[0])) else 0
                    if pending.until == pending.at + written:
                        adding.lines.end, pending.until = adding.lines.end + written, pending.at

    def save(self) -> None:
        with contextlib.suppress(OSError):  # the intentions and the progress say the same
            if self._has_news:
                self._progress.apply_to(self._ledger)
                save_ledger(self._ledger)
                self._progress.remove()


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
    if (lines := step.adding.lines).end >= step.file.size_bytes:
        return
    with _mapped(step.draft) as data, opened_to_write(step.names[0], os.O_WRONLY | os.O_APPEND) as fd:
        while lines.end < step.file.size_bytes:
            with memoryview(data)[lines.end : step.file.size_bytes] as rest:
                lines.end += os.write(fd, rest)


def _piece(real: bytes, start: int, end: int) -> Piece:
    with _mapped(real) as data, memoryview(data)[start:end] as lines:
        return Piece(start, end, blake3(lines).hexdigest(16))


def _mapped(real: bytes) -> mmap.mmap:
    with opened(real, os.O_RDONLY | os.O_NONBLOCK) as fd:
        return mmap.mmap(fd, 0, prot=mmap.PROT_READ)
