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
    ["-O1", "-shared", "-fPIC", "-Wl,-Bsymbolic", "-fvisibility=hidden"],
    ["-Oz"],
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
    for number, refused in ((39, True), (257, False), (102, False)):
        program = compiled(tmp_path, WAYS[way], f"-DNUMBER={number}", *flags)
        calls = raw_calls(program)
        assert {call.number for call in calls} == {number}
        assert {call.page_offset for call in calls} == offsets_by_objdump(program)
        assert ("getpid without the C library" in (untranslated_call(program, "p") or "")) == refused


# Each makes the harmless call 24 in one run or turn, and the call OTHER in another.
BRANCHES = {
    "first branch": "int main(int c) { long n; if (c < 5) n = OTHER; else n = 24; INLINE; }",
    "second branch": "int main(int c) { long n; if (c < 5) n = 24; else n = OTHER; INLINE; }",
    "rare branch": "int main(int c) { long n = 24; if (__builtin_expect(c, 0)) { getchar(); n = OTHER; } INLINE; }",
    "next turn": "int main(int c) { for (long next = 24; c--; next = OTHER) { long n = next; getchar(); INLINE; } }",
    "table": "int main(int c) { long n = 24; switch (c) { case 0: getchar(); break; case 1: rand(); break;"
    "case 2: puts(0); n = OTHER; break; case 3: sync(); break; case 4: clock(); break; case 5: pause(); } INLINE; }",
}
DISGUISES = {
    "pointer": "__attribute__((noipa)) void set(long *n) { *n = 39; } int main() { long n = 24; set(&n); INLINE; }",
    "sum": "int main(int c) { long n = 24; n += 15 * c; INLINE; }",
    "result": "int main(int c) { long n = c ? 24 : rand(); INLINE; }",
    "stored wrapper": f"{WRAPPER} long (*volatile to)() = raw; int main() {{ raw(0, 24); to(0, 39L); }}",
    "passed wrapper": f"{WRAPPER} __attribute__((noipa)) void use(long (*to)()) {{ to(0, 39L); }}"
    "int main() { raw(0, 24); use(raw); }",
    "sanitizer's client": "void __sanitizer_x() __attribute__((weak));"
    "int main() { long n = 39; INLINE; __sanitizer_x(); }",
}


@pytest.mark.parametrize("flags", LINKS, ids=" ".join)
def test_every_path_to_a_call_counts(tmp_path, flags):
    def refusal(source, *more):
        return untranslated_call(compiled(tmp_path, source.replace("INLINE", INLINE), *flags, *more), "p")

    assert [name for name, source in (BRANCHES | DISGUISES).items() if not refusal(source, "-DOTHER=39")] == []
    if flags == ["-O0"]:  # an optimizer may compute the number instead
        assert [name for name, source in BRANCHES.items() if refusal(source, "-DOTHER=202")] == []


def test_a_call_for_the_current_directory_is_refused(tmp_path):
    assert "getcwd" in untranslated_call(compiled(tmp_path, WAYS["inline"], "-DNUMBER=79"), "p")


def test_an_exported_wrapper_may_be_given_any_number(tmp_path):
    library = compiled(tmp_path, WAYS["wrapper"], "-DNUMBER=24", "-O2", "-shared", "-fPIC", "-Wl,-Bsymbolic")
    assert "whose number its code does not show" in untranslated_call(library, "p")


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
