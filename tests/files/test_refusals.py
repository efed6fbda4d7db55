"""What cannot be followed fails the job with its cause."""

import errno
import subprocess

import pytest

from towline.pilot.parts import CannotCut

RAW = r"""
#include <fcntl.h>
#include <sys/syscall.h>
static long raw(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
int main(int count, char **words) {
    char byte = 0;
    long name = (long)words[2];
    switch (*words[1]) {
    case 'c': return raw(SYS_open, name, O_CREAT, 0644) < 0;
    case 'w': return raw(SYS_write, raw(SYS_open, name, O_WRONLY, 0), (long)"x", 1) < 0;
    case 'u': return raw(SYS_unlink, name, 0, 0) < 0;
    case 'm': return raw(SYS_chmod, name, 0600, 0) < 0;
    case 'r': return raw(SYS_read, raw(SYS_open, name, O_RDONLY, 0), (long)&byte, 1) < 0 ? 1 : byte;
    }
}
"""


@pytest.fixture(scope="module")
def raw(tmp_path_factory):
    """A program that makes its own system calls, linked both ways."""
    directory = tmp_path_factory.mktemp("raw")
    for name, flags in (("dynamic", []), ("static", ["-static"])):
        subprocess.run(["cc", "-xc", "-", "-o", directory / name, *flags], input=RAW.encode(), check=True)
    return directory


@pytest.mark.parametrize(
    ("call", "words"),
    [
        ("c new", "new was created"),
        ("w old", "old was changed"),
        ("u old", "old was removed"),
        ("m old", "old was given another mode"),
        ("r far", "far was read"),
    ],
)
async def test_a_raw_system_call_is_found_out_before_a_cut_counts(job, raw, call, words):
    (job.inputs / "old").write_text("content")
    a, b = await job.start(2)
    await b("Path('far').write_text('content' * 9999)")
    await a.shell(f"{raw}/dynamic {call}")
    with pytest.raises(CannotCut, match=words):
        await job.cut()
    assert "raw system calls" in job.failures.pop()


async def test_a_later_ordinary_write_does_not_hide_a_raw_one(job, raw):
    (job.inputs / "old").write_text("content")
    (a,) = await job.start(1)
    await a.shell(f"{raw}/static w old")
    assert (await a.attempt("os.write(os.open('old', os.O_WRONLY), b'y')")).errno == errno.EIO
    assert "old was changed" in job.failures.pop()


async def test_a_program_without_the_shim_reads_the_right_bytes(job, raw):
    a, b = await job.start(2)
    await b("Path('far').write_text('A' * 99999)")
    assert await a.shell(f"{raw}/static r far || echo $?") == "65\n"
    await b("Path('far').write_text('B' * 99999)")
    assert await a.shell("env -i /bin/cat far") == "B" * 99999
    await job.cut()


@pytest.mark.parametrize(
    "change",
    [
        "open(outside + '/new', 'w')",
        "open(outside + '/old', 'w')",
        "os.write(os.open(outside + '/old', os.O_WRONLY | os.O_APPEND), b'x')",
        "os.truncate(outside + '/old', 0)",
        "os.unlink(outside + '/old')",
        "os.rename(outside + '/old', outside + '/new')",
        "os.mkdir(outside + '/new')",
        "os.symlink(outside + '/new', 'link'), open('link', 'w')",
        "os.chdir(outside), open('new', 'w')",
        "__import__('mmap').mmap(os.open(outside + '/old', os.O_RDWR), 0)",
    ],
)
async def test_a_change_outside_is_refused_unless_its_directory_was_named(job, tmp_path, change):
    (outside := tmp_path / "outside").mkdir()
    (outside / "old").write_text("old")
    (a,) = await job.start(1)
    assert (await a.attempt(change, outside=str(outside))).errno == errno.EROFS
    reason = job.failures.pop()
    assert str(outside) in reason and "TOWLINE_WRITABLE" in reason
    assert {path.name: path.read_text() for path in outside.iterdir()} == {"old": "old"}
    (a,) = await job.start(1, env={"TOWLINE_WRITABLE": f"/nowhere:{outside}"})
    await a(f"({change}) and None", outside=str(outside))


async def test_harmless_use_of_the_outside_fails_nothing(job, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (outside / "data").write_text("read")
    (a,) = await job.start(1)
    assert await a("os.read(os.open(path, os.O_RDWR | os.O_CREAT), 9)", path=f"{outside}/data") == b"read"
    assert await a.shell(f"echo > /dev/null; mkdir -p {outside}; rm -f {outside}/absent; cp {outside}/data .") == ""
    assert (await a.attempt("os.mkdir(path)", path=f"{outside}/__pycache__")).errno == errno.EROFS


@pytest.mark.parametrize(
    ("call", "words"),
    [
        ("__import__('mmap').mmap(os.open('f', os.O_RDWR), 0)", "mapped f for writing"),
        ("os.mkfifo('pipe')", "named pipe"),
        ("os.link(f'/proc/self/fd/{os.open(\".\", os.O_TMPFILE | os.O_RDWR)}', 'g', src_dir_fd=0)", "O_TMPFILE"),
        ("open('../beside', 'w')", "../beside, which is outside"),
    ],
)
async def test_what_is_not_supported_is_named(job, call, words):
    (job.inputs / "f").write_text("content")
    (a,) = await job.start(1)
    assert isinstance(await a.attempt(call), OSError)
    assert words in job.failures.pop()
