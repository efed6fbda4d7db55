"""Finds the system calls that a binary makes by itself, without the C library.

The two bytes of `syscall` occur by chance in nearly every large binary. They count only if decoding the function that
holds them arrives at them. Code that is made at run time cannot be seen here.
"""

import array
import bisect
import functools
import mmap
import re
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from iced_x86 import Decoder, Register

from towline.host.call_numbers import Argument, values_at
from towline.host.elf import code_of, segments_of

_SYSCALL, _CALL, _CALL_OR_JUMP = b"\x0f\x05", 0xE8, re.compile(rb"(?=[\xe8\xe9](....)|\xeb(.))", re.DOTALL)
_TAKES_ADDRESS = re.compile(rb"[\x48\x4c]\x8d[\x05\x0d\x15\x1d\x25\x2d\x35\x3d](....)", re.DOTALL)  # lea, from rip
_LONGEST_INSTRUCTION_BYTES, _RUN_UP_BYTES = 15, 48
_PT_GNU_EH_FRAME, _TABLE_HEAD = 0x6474E550, struct.Struct("<4s4xI")
_SORTED_TABLE = b"\x01\x1b\x03\x3b"  # the only encoding of .eh_frame_hdr that linkers write
_LENGTH_AT = 12  # in the record of a function
_MOST_WRAPPERS = 3  # functions that pass a call's number on, one to the next


@dataclass(frozen=True)
class InlineCall:
    number: int | None  # None if the code does not show it
    page_offset: int  # of the next instruction, which is what a seccomp filter sees


def inline_calls(data: mmap.mmap) -> frozenset[InlineCall]:
    """Raises ValueError for a file that is damaged or is no ELF file."""
    binary = _Binary(data)
    return frozenset(
        InlineCall(number, (at + len(_SYSCALL)) % mmap.PAGESIZE)  # a file's offsets and addresses agree within a page
        for at, number in binary.values_before(binary.suspects(), Register.RAX, _MOST_WRAPPERS)
    )


class _Binary:
    """All positions are offsets in the file."""

    def __init__(self, data: mmap.mmap) -> None:
        self._data, self._code = data, code_of(data)

    def suspects(self) -> Iterator[int]:
        for code in self._code:
            at = code.start - 1
            while (at := self._data.find(_SYSCALL, at + 1, code.stop)) >= 0:
                if self._may_be_reached(at, code):
                    yield at

    def values_before(self, positions: Iterable[int], register: int, depth: int) -> Iterator[tuple[int, int | None]]:
        """Each value that the register may have at those of the positions where an instruction begins."""
        by_function = defaultdict[range, set[int]](set)
        for at in positions:
            by_function[self._function_around(at)].add(at)
        for function, wanted in by_function.items():
            code = self._data[function.start : function.stop]
            for at, value in values_at(code, function.start, wanted, register):
                if isinstance(value, Argument):
                    is_followed = depth and not self._has_unseen_callers(function.start)
                    callers = self._callers.get(function.start, ()) if is_followed else ()
                    given = self.values_before(callers, value.register, depth - 1)
                    yield from ((at, number) for number in {number for _, number in given} or {None})
                else:
                    yield at, value

    def _has_unseen_callers(self, start: int) -> bool:
        """Whether the function is exported, or the binary holds a pointer to it."""
        data, segments = self._data, segments_of(self._data)
        address = next(
            (each.address + start - each.offset for each in segments if 0 <= start - each.offset < each.size_bytes), 0
        )
        pointer = address.to_bytes(8, "little")
        return any(data.find(pointer, each.offset, each.offset + each.size_bytes) >= 0 for each in segments) or any(
            found.end() + int.from_bytes(found[1], "little", signed=True) == start
            for code in self._code
            for found in _TAKES_ADDRESS.finditer(data, code.start, code.stop)
        )

    def _may_be_reached(self, at: int, code: range) -> bool:
        """Some instruction begins in any 15 bytes in a row. If no decoding from those arrives here, this is no call."""
        start = at - _RUN_UP_BYTES - _LONGEST_INSTRUCTION_BYTES
        if start < code.start:
            return True
        decoder, seen = Decoder(64, self._data[start : at + _LONGEST_INSTRUCTION_BYTES]), set[int]()
        for position in range(_LONGEST_INSTRUCTION_BYTES):
            while position < at - start and position not in seen:
                seen.add(position)
                decoder.position = position
                if not decoder.decode().is_invalid:
                    position = decoder.position
            if position == at - start:
                return True
        return False

    def _function_around(self, at: int) -> range:
        after = bisect.bisect_right(self._edges, at)
        start, stop = self._edges[after - 1], self._edges[after]
        if (record := self._records.get(start)) is not None:
            end = start + int.from_bytes(self._data[record + _LENGTH_AT : record + _LENGTH_AT + 4], "little")
            if at < end:
                return range(start, min(end, stop))
            start = end
        # Assembly often has no record, so its function begins at the last place that is called.
        called = (target for target, calls in self._callers.items() if any(self._data[each] == _CALL for each in calls))
        return range(max((target for target in called if start <= target <= at), default=start), stop)

    @functools.cached_property
    def _edges(self) -> list[int]:
        return sorted({*self._records, *(edge for code in self._code for edge in (code.start, code.stop))})

    @functools.cached_property
    def _records(self) -> dict[int, int]:
        """Where each function's record for unwinders lies, by the function's start."""
        data, segments, records = self._data, segments_of(self._data), dict[int, int]()
        for table in (each for each in segments if each.kind == _PT_GNU_EH_FRAME):
            head = data[table.offset : table.offset + _TABLE_HEAD.size]
            if len(head) == _TABLE_HEAD.size and head.startswith(_SORTED_TABLE):
                first, size_bytes = table.offset + _TABLE_HEAD.size, 8 * _TABLE_HEAD.unpack(head)[1]
                distances = array.array("i", data[first : first + size_bytes])
                for code in (each for each in segments if each.is_code):
                    shift = table.address - code.address + code.offset
                    for start, record in zip(distances[::2], distances[1::2], strict=False):
                        if 0 <= start + shift - code.offset < code.size_bytes:
                            records[start + shift] = table.offset + record
        return records

    @functools.cached_property
    def _callers(self) -> dict[int, list[int]]:
        """What look like calls and jumps, by their targets."""
        callers = defaultdict[int, list[int]](list)
        for code in self._code:
            for found in _CALL_OR_JUMP.finditer(self._data, code.start, code.stop):
                distance = 1 if found[1] else 2  # the group that holds it
                if (target := found.end(distance) + int.from_bytes(found[distance], "little", signed=True)) in code:
                    callers[target].append(found.start())
        return dict(callers)
