"""However a system call is written, it is found, with its number and its place."""

import mmap
import re
import subprocess
import sys
from pathlib import Path

import pytest

from towline.host.raw_calls import raw_calls, untranslated_call

INLINE = 'asm volatile("syscall" : "+a"(n) : : "rcx", "r11", "memory")'
WRAPPER = f"__attribute__((noinline, noipa)) long raw(int unused, long n) {{ {INLINE}; return n; }}"
WAYS = {
    "inline": f"int main(void) {{ long n = NUMBER; {INLINE}; return n; }}",
    "volatile": f"int main(void) {{ volatile long given = NUMBER; long n = given; {INLINE}; return n; }}",
    "loop": f"int main(int c) {{ while (c--) {{ long n = NUMBER; {INLINE}; }} }}",
    "wrapper": f"{WRAPPER} int main(void) {{ return raw(0, NUMBER); }}",
    "two wrappers": f"{WRAPPER} __attribute__((noipa)) long outer(long n) {{ return raw(0, n); }}"
    "int main(void) { return outer(NUMBER); }",
    "assembly": r'long stub(long); asm(".text\nstub: mov %rdi, %rax\nsyscall\nret"); int main(void) { stub(NUMBER); }',
}
LINKS = [
    ["-O0"],
    ["-O2"],
    ["-O2", "-no-pie", "-s", "-Wl,-z,noseparate-code"],
    ["-O1", "-shared", "-fPIC", "-Wl,-Bsymbolic"],
]


def compiled(directory, source, *flags):
    subprocess.run(
        ["cc", "-w", "-x", "c", "-", *flags, "-o", directory / "program"], input=source, text=True, check=True
    )
    return directory / "program"


def offsets_by_objdump(program):
    listing = subprocess.check_output(["objdump", "-d", program], text=True)
    return {(int(at, 16) + 2) % mmap.PAGESIZE for at in re.findall(r"(?m)^ *(\w+):.*\tsyscall", listing)}


@pytest.mark.parametrize("flags", LINKS, ids=" ".join)
@pytest.mark.parametrize("way", WAYS)
def test_a_call_is_found_however_it_is_written(tmp_path, way, flags):
    for number, refused in ((39, True), (257, False)):
        program = compiled(tmp_path, WAYS[way], f"-DNUMBER={number}", *flags)
        calls = raw_calls(program)
        assert {call.number for call in calls} == {number}
        assert {call.page_offset for call in calls} == offsets_by_objdump(program)
        assert ("getpid without the C library" in (untranslated_call(program, "p") or "")) == refused


def test_a_call_whose_number_is_not_in_the_code_is_refused(tmp_path):
    program = compiled(tmp_path, f"int main(int c, char **v) {{ long n = atol(v[1]); {INLINE}; }}", "-O2")
    assert "whose number its code does not show" in untranslated_call(program, "p")


def test_the_bytes_of_a_call_in_constants_and_operands_are_no_call(tmp_path):
    source = 'const char table[] = "\\xb8\\x27\\0\\0\\0\\x0f\\x05";'
    source += "int main(int c) { return table[c] + c * 0x50f + 0x50f0000; }"
    program = compiled(tmp_path, source, "-O2", "-Wl,-z,noseparate-code")
    assert program.read_bytes().count(b"\x0f\x05") >= 3
    assert raw_calls(program) == frozenset()


def test_ordinary_libraries_are_not_refused():
    system = Path("/usr/lib/x86_64-linux-gnu")
    named = [*system.glob("lib*san.so.*"), *(system / name for name in ("libc.so.6", "libgomp.so.1", "libcrypto.so.3"))]
    paths = [*named, *Path(sys.prefix).rglob("*.so*")]
    assert len(paths) > 100
    assert [reason for path in paths if (reason := untranslated_call(path, path))] == []


def test_a_damaged_file_is_left_to_the_loader(tmp_path):
    whole = compiled(tmp_path, WAYS["inline"], "-DNUMBER=39").read_bytes()
    for size in (0, 3, 63, 200, 4200):
        (cut := tmp_path / f"cut{size}").write_bytes(whole[:size])
        assert raw_calls(cut) == frozenset()
