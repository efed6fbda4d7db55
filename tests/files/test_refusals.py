"""What cannot be followed fails the job with its cause."""

import errno
import secrets

import pytest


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


async def test_a_named_semaphore_may_not_span_nodes(job):
    a, b = await job.start(2)
    name = f"/towline-test-{secrets.token_hex(8)}".encode()
    use = "libc = ctypes.CDLL(None); libc.sem_open(name, os.O_CREAT, 0o600, 1); libc.sem_unlink(name)"
    await a(use, name=name)
    await a(use)
    assert not job.failures
    await b(use, name=name)
    assert f"named semaphore {name.decode()}" in job.failures[0]
    await job.stop()
    job.failures.clear()
