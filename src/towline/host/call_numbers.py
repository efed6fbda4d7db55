"""Finds every value that a register may have at an instruction, along all paths through one function.

Only constants and copies of them are followed. After any other write a place has no known value.
"""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from iced_x86 import (
    Decoder,
    FlowControl,
    Instruction,
    InstructionInfoFactory,
    Mnemonic,
    OpAccess,
    OpKind,
    Register,
    RegisterExt,
)

_WRITES = (OpAccess.WRITE, OpAccess.COND_WRITE, OpAccess.READ_WRITE, OpAccess.READ_COND_WRITE)
_CONSTANTS = (OpKind.IMMEDIATE8TO64, OpKind.IMMEDIATE32, OpKind.IMMEDIATE32TO64, OpKind.IMMEDIATE64)
_ARGUMENTS = (Register.RDI, Register.RSI, Register.RDX, Register.RCX, Register.R8, Register.R9)
_BRANCHES = (FlowControl.UNCONDITIONAL_BRANCH, FlowControl.CONDITIONAL_BRANCH)
_NEVER_GO_ON = (
    FlowControl.UNCONDITIONAL_BRANCH,
    FlowControl.INDIRECT_BRANCH,
    FlowControl.RETURN,
    FlowControl.EXCEPTION,
)
_PADDING = (Mnemonic.NOP, Mnemonic.INT3)
_CONDITIONAL_MOVES = {number for name, number in vars(Mnemonic).items() if name.startswith("CMOV")}


@dataclass(frozen=True)
class Argument:
    """What the function's caller has put in a register."""

    register: int


_Place = int | tuple[int, int]  # a register, or a base register and a displacement
_Known = dict[_Place, frozenset[int | Argument]]
_TOP_OF_STACK = (Register.RSP, 0)


def values_at(code: bytes, start: int, wanted: set[int], register: int) -> Iterator[tuple[int, int | Argument | None]]:
    """For those of the `wanted` positions at which an instruction begins. None stands for an unknown value.

    Bytes that are no instruction end the function, since hand-written assembly keeps tables of data behind its code.
    """
    decoded = itertools.takewhile(lambda each: not each.is_invalid, Decoder(64, code, ip=start))
    instructions = {each.ip: each for each in decoded}
    if found := wanted & instructions.keys():
        before = _Flow(instructions).solve(start)
        yield from ((at, value) for at in found for value in before[at].get(register) or [None])


class _Flow:
    def __init__(self, instructions: dict[int, Instruction]) -> None:
        self._instructions, self._facts = instructions, InstructionInfoFactory()
        self._before: dict[int, _Known] = {}
        # Any code may write to a slot of the stack whose address has been taken.
        self._escaped = {_place(each, 1) for each in instructions.values() if each.mnemonic == Mnemonic.LEA}

    def solve(self, start: int) -> dict[int, _Known]:
        """What is known before each instruction. Code that no direct jump reaches is a case of a jump table."""
        self._spread(start, {each: frozenset([Argument(each)]) for each in _ARGUMENTS})
        instructions = self._instructions.items()
        tables = [at for at, each in instructions if each.flow_control == FlowControl.INDIRECT_BRANCH]
        for at, instruction in instructions:
            if at not in self._before and instruction.mnemonic not in _PADDING:
                for known in [self._before[table] for table in tables if table in self._before] or [{}]:
                    self._spread(at, known)
        return self._before

    def _spread(self, at: int, known: _Known) -> None:
        waiting = [(at, known)]
        while waiting:
            at, known = waiting.pop()
            if (instruction := self._instructions.get(at)) is None:
                continue
            if (earlier := self._before.get(at)) is not None:
                known = {place: values | known[place] for place, values in earlier.items() if place in known}
                if known == earlier:
                    continue
            self._before[at], after = known, self._after(instruction, known)
            if instruction.flow_control in _BRANCHES:
                waiting.append((instruction.near_branch_target, after))
            if instruction.flow_control not in _NEVER_GO_ON:
                waiting.append((instruction.next_ip, after))

    def _after(self, instruction: Instruction, known: _Known) -> _Known:
        if instruction.mnemonic in (
            Mnemonic.CALL,
            Mnemonic.SYSCALL,
        ):  # a compiler counts on no register that they spoil
            return {place: values for place, values in known.items() if place != Register.RAX}
        facts = self._facts.info(instruction)
        written: set[_Place] = {
            RegisterExt.full_register(used.register) for used in facts.used_registers() if used.access in _WRITES
        }
        written |= {(used.base, used.displacement) for used in facts.used_memory() if used.access in _WRITES}
        after = {
            place: values
            for place, values in known.items()
            if place not in written and not (isinstance(place, tuple) and place[0] in written)
        }
        given = _values_given(instruction, known).items()
        return after | {place: values for place, values in given if values and place not in self._escaped}


def _values_given(instruction: Instruction, known: _Known) -> dict[_Place, frozenset[int | Argument] | None]:
    def values_of(operand: int) -> frozenset[int | Argument] | None:
        if instruction.op_kind(operand) in _CONSTANTS:
            return frozenset([instruction.immediate(operand)])
        return known.get(_place(instruction, operand) or Register.NONE)

    mnemonic = instruction.mnemonic
    if mnemonic == Mnemonic.CDQE:
        return {Register.RAX: known.get(Register.RAX)}
    if mnemonic == Mnemonic.PUSH:
        return {_TOP_OF_STACK: values_of(0)}
    if not instruction.op_count or not (target := _place(instruction, 0)):
        return {}
    if mnemonic == Mnemonic.POP:
        return {target: known.get(_TOP_OF_STACK)}
    if mnemonic in (Mnemonic.MOV, Mnemonic.MOVSXD):
        return {target: values_of(1)}
    if mnemonic in _CONDITIONAL_MOVES and (kept := values_of(0)) and (moved := values_of(1)):
        return {target: kept | moved}
    if mnemonic == Mnemonic.XOR and _place(instruction, 1) == target:
        return {target: frozenset([0])}
    if mnemonic == Mnemonic.XCHG and (source := _place(instruction, 1)):
        return {target: values_of(1), source: values_of(0)}
    return {}


def _place(instruction: Instruction, operand: int) -> _Place | None:
    kind = instruction.op_kind(operand)
    if kind == OpKind.REGISTER and RegisterExt.size(register := instruction.op_register(operand)) in (4, 8):
        return RegisterExt.full_register(register)
    is_slot = instruction.memory_base in (Register.RBP, Register.RSP) and instruction.memory_index == Register.NONE
    return (instruction.memory_base, instruction.memory_displacement) if kind == OpKind.MEMORY and is_slot else None
