"""Tells what is new in a stream that is read again from its start, as after a restart."""

import itertools
from array import array

MAX_LINE_BYTES = 1 << 20  # a longer line is taken in parts of this size


class Replay:
    """Lines that have been shown are skipped while they come again unchanged. From the first that differs, all is new.

    Lines are compared rather than bytes, so that none is torn where one that holds a timing has another length.
    """

    def __init__(self) -> None:
        self.offset = 0  # how much has been taken since the stream was rewound
        self._lines = array("q")  # the hashes of those that were shown
        self._unfinished = b""  # what was shown after them
        self._shown_bytes = self._lines_read = self._withdrawn_bytes = 0
        self._held = b""  # what was taken after the lines that were read

    @property
    def is_behind(self) -> bool:
        """Whether more has been shown than has come again."""
        return self.offset < self._shown_bytes or self._lines_read < len(self._lines)

    @property
    def has_lines(self) -> bool:
        return bool(self._lines)

    def rewind(self) -> None:
        self.offset, self._lines_read, self._held = 0, 0, b""

    def take(self, data: bytes, *, last: bool = False) -> bytes:
        """Returns what is to be shown. That ends with a whole line, unless `last` says not to wait for the rest."""
        at, self.offset = self.offset - len(self._held), self.offset + len(data)
        lines, self._held = _split(self._held + data)
        known = self._lines[self._lines_read : self._lines_read + len(lines)]
        same = next((index for index, each in enumerate(known) if each != hash(lines[index])), len(known))
        self._lines_read, at, lines = self._lines_read + same, at + sum(map(len, lines[:same])), lines[same:]
        if same < len(known):
            self._withdraw(at)
        elif self._lines_read < len(self._lines):
            return b""
        following = lines[0] if lines else self._held
        if not following.startswith(self._unfinished):
            if not lines and self._unfinished.startswith(following):
                return b""
            self._withdraw(at)
        rest = self._held if last else b"" if lines else self._unfinished
        fresh = b"".join([*lines, rest])[len(self._unfinished) :]
        self._lines.extend(map(hash, lines))
        self._lines_read, self._unfinished, self._shown_bytes = len(self._lines), rest, self._shown_bytes + len(fresh)
        return fresh

    def end(self) -> bytes:
        """The stream is complete, so whatever has not come again is withdrawn."""
        if self.is_behind:
            self._withdraw(self.offset - len(self._held))
        return self.take(b"", last=True)

    def take_withdrawn(self) -> int:
        """How many bytes at the end of what had been shown have proved not to be the stream's, since the last call."""
        withdrawn_bytes, self._withdrawn_bytes = self._withdrawn_bytes, 0
        return withdrawn_bytes

    def _withdraw(self, kept_bytes: int) -> None:
        del self._lines[self._lines_read :]
        self._withdrawn_bytes += self._shown_bytes - kept_bytes
        self._unfinished, self._shown_bytes = b"", kept_bytes


def _split(data: bytes) -> tuple[list[bytes], bytes]:
    """Whole lines, and the rest. The parts do not depend on the pieces in which the data came."""
    *whole, rest = data.split(b"\n")
    lines = [line + b"\n" for line in whole]
    if len(data) >= MAX_LINE_BYTES:
        full = len(rest) - len(rest) % MAX_LINE_BYTES
        lines, rest = list(itertools.chain.from_iterable(map(_parts, [*lines, rest[:full]]))), rest[full:]
    return lines, rest


def _parts(line: bytes) -> list[bytes]:
    return [line[at : at + MAX_LINE_BYTES] for at in range(0, len(line), MAX_LINE_BYTES)]
