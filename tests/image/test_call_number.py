"""native/image/call_number.c against a real disassembler, on every system call of this machine's C library."""

import re
import subprocess
from pathlib import Path

from tests.image.node import build
from towline.host.native import NATIVE_DIR

REGISTERS = ["ax", "cx", "dx", "bx", "sp", "bp", "si", "di", *map(str, range(8, 16))]


def number_of(operand):
    found = re.fullmatch(r"%(?:[re]?([abcd])[xl]|[re]?(sp|bp|si|di)l?|r(\d+)[dwb]?)", operand)
    return found and REGISTERS.index(f"{found[1]}x" if found[1] else found[2] or found[3])


def expected_number(before):
    """By the same convention as call_numbers.c. None where the instructions just before do not settle it."""
    wanted, overwritten = 0, {0, 1, 11}
    for mnemonic, operands in reversed(before):
        source, _, target = operands.partition(" ")[0].rpartition(",")
        if mnemonic in ("call", "ret", "jmp", "syscall", "push", "pop", "xchg", "lock") or target == "%rsp":
            return None
        if mnemonic.startswith(("cmp", "test", "nop", "j")):
            continue
        overwritten.add(number_of(target))
        if number_of(target) != wanted:
            continue
        if mnemonic == "xor" and source == target:
            return 0
        if mnemonic == "mov" and source.startswith("$"):
            return int(source[1:], 16)
        if mnemonic == "mov" and (slot := re.fullmatch(r"(0x\w+)?\(%rsp\)", source)):
            return 2000 + int(slot[1] or "0", 16)
        if mnemonic != "mov" or (wanted := number_of(source)) is None:
            return None
        if wanted not in overwritten:
            return 1000 + wanted
    return None


def expected_and_found(library, tmp_path, pytestconfig):
    program = build("call_numbers.c", tmp_path, "-D_GNU_SOURCE", f"-I{pytestconfig.rootpath}/native")
    listing = subprocess.check_output(["objdump", "-d", "--no-show-raw-insn", library], text=True)
    code = re.findall(r"^ +(\w+):\t(\S+) *(.*)$", listing, re.MULTILINE)
    sites = {
        address: expected_number([step[1:] for step in code[index - 12 : index]])
        for index, (address, mnemonic, _) in enumerate(code)
        if mnemonic == "syscall"
    }
    return sites, dict(zip(sites, map(int, subprocess.check_output([program, library, *sites]).split()), strict=True))


def test_every_system_call_of_libc_is_recognised(tmp_path, pytestconfig):
    libc = re.search(r"/\S*/libc\.so\.6", Path("/proc/self/maps").read_text())[0]
    sites, found = expected_and_found(libc, tmp_path, pytestconfig)
    settled = {address: number for address, number in sites.items() if number is not None}
    assert {address: found[address] for address in settled} == settled
    assert len(settled) > 0.97 * len(sites) > 200  # the rest are syscall() itself, and calls that cannot block


def test_so_is_every_one_of_the_library_that_makes_the_programs_file_calls(tmp_path, pytestconfig):
    sites, found = expected_and_found(NATIVE_DIR / "libtowline-files.so", tmp_path, pytestconfig)
    assert found == sites and len(sites) > 20
