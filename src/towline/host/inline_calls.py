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

from iced_x86 import Decoder, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register, RegisterExt

from towline.host.elf import code_of, segments_of

_SYSCALL, _CALL, _CALL_OR_JUMP = b"\x0f\x05", 0xE8, re.compile(rb"(?=[\xe8\xe9](....)|\xeb(.))", re.DOTALL)
_LONGEST_INSTRUCTION_BYTES, _RUN_UP_BYTES = 15, 48
_PT_GNU_EH_FRAME, _TABLE_HEAD = 0x6474E550, struct.Struct("<4s4xI")
_SORTED_TABLE = b"\x01\x1b\x03\x3b"  # the only encoding of .eh_frame_hdr that linkers write
_LENGTH_AT = 12  # in the record of a function
_WRITES = (OpAccess.WRITE, OpAccess.COND_WRITE, OpAccess.READ_WRITE, OpAccess.READ_COND_WRITE)
_CONSTANTS = (OpKind.IMMEDIATE32, OpKind.IMMEDIATE32TO64, OpKind.IMMEDIATE64)
_ARGUMENTS = (Register.RDI, Register.RSI, Register.RDX, Register.RCX, Register.R8, Register.R9)
_MOST_WRAPPERS = 3  # functions that pass a call's number on, one to the next

_Place = int | tuple[int, int]  # a register, or a base register and a displacement


@dataclass(frozen=True)
class InlineCall:
    number: int | None  # None if the code does not show it
    page_offset: int  # of the next instruction, which is what a seccomp filter sees


@dataclass(frozen=True)
class _Argument:
    """What the function's caller has put in a register."""

    register: int


@dataclass(frozen=True)
class _CopyOf:
    """The value of a place that was set on another path through the function."""

    place: _Place


_Value = int | _Argument | _CopyOf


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
            for at, value in _follow(code, function.start, wanted, register):
                if isinstance(value, _Argument):
                    callers = self._callers.get(function.start, ()) if depth else ()
                    given = self.values_before(callers, value.register, depth - 1)
                    yield from ((at, number) for number in {number for _, number in given} or {None})
                else:
                    yield at, value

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


def _follow(code: bytes, start: int, wanted: set[int], register: int) -> list[tuple[int, int | _Argument | None]]:
    """Follows constants through a function's registers and stack slots, in the order in which its instructions stand.

    Bytes that are no instruction end it, since hand-written assembly keeps tables of data behind its functions.
    """
    instructions: list[Instruction] = []
    for instruction in Decoder(64, code, ip=start):
        if instruction.is_invalid:
            break
        instructions.append(instruction)
    if wanted.isdisjoint(each.ip for each in instructions):
        return []
    known: dict[_Place, _Value] = {each: _Argument(each) for each in _ARGUMENTS}
    ever, facts = defaultdict[_Place, set[int]](set), InstructionInfoFactory()
    found: dict[int, _Value | None] = {}
    for instruction in instructions:
        if instruction.ip in wanted:
            found[instruction.ip] = known.get(register)
        given = _values_given(instruction, known)
        if instruction.mnemonic == Mnemonic.CALL:
            known = {place: value for place, value in known.items() if place not in (Register.RAX, *_ARGUMENTS)}
        for used in facts.info(instruction).used_registers():
            if used.access in _WRITES:
                known.pop(RegisterExt.full_register(used.register), None)
        for target, value in given.items():
            known[target] = value
            if isinstance(value, int):
                ever[target].add(value)
    return [
        (at, each)
        for at, value in found.items()
        for each in ((ever[value.place] or [None]) if isinstance(value, _CopyOf) else [value])
    ]


def _values_given(instruction: Instruction, known: dict[_Place, _Value]) -> dict[_Place, _Value]:
    def value_at(place: _Place) -> _Value:
        return known.get(place, _CopyOf(place))

    if instruction.mnemonic == Mnemonic.CDQE and Register.RAX in known:
        return {Register.RAX: known[Register.RAX]}
    if instruction.op_count != 2 or not (target := _place(instruction, 0)):
        return {}
    source, is_move = _place(instruction, 1), instruction.mnemonic in (Mnemonic.MOV, Mnemonic.MOVSXD)
    if instruction.mnemonic == Mnemonic.XOR and source == target:
        return {target: 0}
    if instruction.mnemonic == Mnemonic.XCHG and source:
        return {target: value_at(source), source: value_at(target)}
    if is_move and instruction.op1_kind in _CONSTANTS:
        return {target: instruction.immediate(1)}
    return {target: value_at(source)} if is_move and source else {}


def _place(instruction: Instruction, operand: int) -> _Place | None:
    if instruction.op_kind(operand) == OpKind.REGISTER:
        return RegisterExt.full_register(instruction.op_register(operand))
    if instruction.op_kind(operand) == OpKind.MEMORY and instruction.memory_base in (Register.RBP, Register.RSP):
        return instruction.memory_base, instruction.memory_displacement
    return None
