"""Finds a text as whole words in a stream of bytes, so that `NORMAL END` is not found in `ABNORMAL END`."""

import re
from collections.abc import Iterable

_BEFORE_BYTES = 256  # enough for a character and the colour codes after it
_AFTER_BYTES = 4  # the longest character
_TRAILING_COLOURS = re.compile(rb"(\x1b\[[0-9;]*[mK])+\Z")


def _is_in_word(character: str) -> bool:
    return character.isalnum() or character == "_"


class WordSearch:
    def __init__(self, text: str, *, skips_traces: bool = False) -> None:
        """With `skips_traces`, it does not count after the plus with which `set -x` marks a command."""
        self._text, self._needle, self._skips_traces = text, text.encode(), skips_traces
        self._dropped_line = b"\n"  # stands for the part of the window's first line that is no longer in it
        self._window = b""
        self._next = 0  # where in the window the search goes on

    def feed(self, data: bytes) -> bool:
        """Takes the next bytes, or none at the stream's end. Returns whether the text has been found."""
        window = self._window + data
        end = max(0, len(window) - _AFTER_BYTES) if data else len(window)
        while (start := window.find(self._needle, self._next, end)) >= 0:
            if self._stands_alone(window, start) and not (self._skips_traces and self._is_traced(window[: start + 1])):
                return True
            self._next = start + 1
        self._next = max(self._next, end - len(self._needle) + 1)
        dropped = max(0, self._next - _BEFORE_BYTES)
        if self._skips_traces and dropped:
            is_whole_lines = window[dropped - 1 : dropped] == b"\n"
            self._dropped_line = b"\n" if is_whole_lines else b"+ " if self._is_traced(window[: dropped + 1]) else b"."
        self._window, self._next = window[dropped:], self._next - dropped
        return False

    def _is_traced(self, before: bytes) -> bool:
        """A trace may follow a line that has not been ended."""
        data = self._dropped_line + before
        line = data[data.rfind(b"\n", 0, -1) + 1 :]
        return line.startswith(b"+") or b"+ " in line

    def _stands_alone(self, window: bytes, start: int) -> bool:
        end = start + len(self._needle)
        before = _TRAILING_COLOURS.sub(b"", window[max(0, start - _BEFORE_BYTES) : start]).decode(errors="replace")
        after = window[end : end + _AFTER_BYTES].decode(errors="replace")
        joined_before = _is_in_word(before[-1:]) and _is_in_word(self._text[:1])
        joined_after = _is_in_word(self._text[-1:]) and _is_in_word(after[:1])
        return not (joined_before or joined_after)


def holds_words(pieces: Iterable[bytes], text: str, *, skips_traces: bool = False) -> bool:
    search = WordSearch(text, skips_traces=skips_traces)
    return any(map(search.feed, filter(None, pieces))) or search.feed(b"")
