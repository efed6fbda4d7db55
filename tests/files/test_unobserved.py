"""Programs that do without the C library change nothing in silence, on new kernels and on old ones."""

import asyncio
import errno
import fcntl
import itertools
import os
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from tests.support.lab import wait_until
from tests.support.rig import Rig
from towline.host.raw_calls import raw_calls
from towline.pilot.contracts import CannotCut
from towline.pilot.files.tracing import filters, guard, tracer, unwatched
from towline.pilot.files.tracing.glibc_calls import SYSTEMS_LOADER
from towline.pilot.files.tracing.unobserved import reads_by_itself
from towline.pilot.process import owner
from towline.pilot.run_directory import RunPath
from towline.protocol.orders import Exited, Started

new_kernel = pytest.mark.skipif(not filters.can_notify(), reason="needs Linux 5.8")
both_links = pytest.mark.parametrize("link", ["static", "dynamic"])


@pytest.fixture(scope="module")
def raw(tmp_path_factory):
    directory = tmp_path_factory.mktemp("raw")
    for name, flags in (("dynamic", []), ("static", ["-static"])):
        subprocess.run(["cc", Path(__file__).parent / "programs/raw.c", "-o", directory / name, *flags], check=True)
    return directory


@pytest.fixture(params=[pytest.param("new", marks=new_kernel), "old"])
def kernel(request, monkeypatch):
    monkeypatch.setattr(filters, "can_notify", lambda: request.param == "new")
    return request.param


@pytest.fixture
def outside(tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (outside / "old").write_text("old")
    yield outside
    assert {path.name: path.read_text() for path in outside.iterdir()} == {"old": "old"}


@both_links
async def test_a_change_outside_is_stopped_and_fails_the_job(job, raw, outside, kernel, link):
    (a,) = await job.start(1)
    await a.shell(f"ln -s {outside}/old link; ln -s {outside} place")
    calls = ["c X/new", "w X/old", "a X/old", "u X/old", "d X/new", "t X/old", "n X/old X/new", "s X/old X/new"]
    for call in [*(call.replace("X", str(outside)) for call in calls), "w link", "c /dev/fd/800/work/place/new"]:
        await a.shell(f"{raw}/{link} {call} || true")
        assert (str(outside) if kernel == "new" else "SIGSYS") in job.failures.pop(), call


async def test_a_descriptor_cannot_carry_a_change_outside(job, raw, outside, kernel):
    (a,) = await job.start(1)
    await a.shell(f"{raw}/static o >> {outside}/old || true")
    assert str(outside) in job.failures.pop()
    assert await a.shell(f"{raw}/dynamic l {outside}/old || echo $?") == f"{errno.EBADF}\n"


@new_kernel
@both_links
async def test_what_is_harmless_outside_still_works(job, raw, outside, tmp_path, link):
    (allowed := tmp_path / "allowed").mkdir()
    (a,) = await job.start(1, env={"TOWLINE_WRITABLE": str(allowed)})
    calls = ["w /dev/null", "w /dev/stdout", "o", f"c {allowed}/new", "c $TMPDIR/own", "u $TMPDIR/own"]
    assert await a.shell("; ".join(f"{raw}/{link} {call}" for call in calls)) == "xx"
    assert (allowed / "new").exists()
    for call, error in [("b old", errno.EROFS), ("u absent", errno.ENOENT), ("d .", errno.EEXIST)]:
        assert await a.shell(f"cd {outside}; {raw}/{link} {call} || echo $?") == f"{error}\n"
    await job.cut()


@new_kernel
@pytest.mark.parametrize(
    ("call", "words"),
    [("c new", "new was created"), ("u old", "old was removed"), ("m old", "old was given another mode")],
)
async def test_a_change_of_names_inside_is_found_out_before_a_cut_counts(job, raw, call, words):
    (job.inputs / "old").write_text("content")
    a, _ = await job.start(2)
    await a.shell(f"{raw}/dynamic {call}")
    with pytest.raises(CannotCut, match=words):
        await job.cut()
    assert "raw system calls" in job.failures.pop()


async def test_ordinary_writes_do_not_hide_a_raw_one(job, raw, kernel):
    (a,) = await job.start(1)
    await a(
        "fd = os.open('log', os.O_WRONLY | os.O_CREAT); [os.write(fd, b'line') for _ in range(9)]; time.sleep(0.02)"
    )
    await a.shell(f"{raw}/dynamic l log || true")
    await a.attempt("os.write(fd, b'line')")
    assert "log was changed" in job.failures.pop()


@new_kernel
@pytest.mark.parametrize(("call", "status"), [("r", ord("A")), ("p", ord("A")), ("q", ord("A")), ("f", errno.ENOSYS)])
async def test_a_raw_read_gets_the_right_bytes_or_an_error(job, raw, call, status):
    a, b = await job.start(2)
    await b("Path('far').write_text('A' * 99999)")
    assert await a.shell(f"{raw}/dynamic {call} far || echo $?") == f"{status}\n"
    await job.cut()


@pytest.mark.parametrize("call", ["r", "p"])
@pytest.mark.parametrize("before", ["true", "head -c1 far", "echo more | dd of=far seek=9999999 bs=1 status=none"])
async def test_on_an_old_kernel_a_raw_read_of_a_placeholder_is_found_out(job, raw, monkeypatch, call, before):
    monkeypatch.setattr(filters, "can_notify", lambda: False)
    a, b = await job.start(2)
    await b("Path('far').write_text('A' * 9_000_000)")
    await a.shell(before)
    await job.cut()
    await a.shell(f"{raw}/dynamic {call} far || true")
    with pytest.raises(CannotCut, match="far was read"):
        await job.cut()
    assert "raw system calls" in job.failures.pop()


async def test_so_is_one_of_a_log_that_another_node_writes_without_notice(job, raw, monkeypatch):
    monkeypatch.setattr(filters, "can_notify", lambda: False)
    a, b = await job.start(2)
    for _ in range(3):
        await b.shell("echo line >> log")
        await job.spaces[1].flush()  # or a write that arrives after the read fails the job before the cut can
    assert job.spaces[0]._claims.any_foreign
    await a.shell(f"{raw}/dynamic r log || true")
    with pytest.raises(CannotCut, match="log was read"):
        await job.cut()
    job.failures.pop()


async def test_on_an_old_kernel_ordinary_reads_never_pass_for_raw_ones(job, monkeypatch):
    monkeypatch.setattr(filters, "can_notify", lambda: False)
    a, b = await job.start(2)
    await b("fd = os.open('f', os.O_CREAT | os.O_WRONLY); os.write(fd, bytes(9_000_000))")
    read = "fd = os.open('f', os.O_RDONLY)\nwhile os.pread(fd, 1, 0) != b'!': os.pread(fd, 9, 20_000); os.utime(fd)"
    write = "for _ in range(200): os.pwrite(fd, bytes(30_000), 0), time.sleep(0.002)\nos.pwrite(fd, b'!', 0)"
    await asyncio.gather(a(read), (await job.process(0))(read.replace("os.utime(fd)", "0")), b(write))
    await job.cut()


async def test_with_neither_a_new_kernel_nor_access_times_all_content_is_kept_on_the_node(job, raw, monkeypatch):
    monkeypatch.setattr(filters, "can_notify", lambda: False)
    monkeypatch.setattr(unwatched, "keeps_access_times", lambda _: False)
    (job.inputs / "input").write_text("I" * (17 << 20))
    a, b = await job.start(2)
    assert await a.shell(f"{raw}/dynamic r input || echo $?") == f"{ord('I')}\n"
    await b("fd = os.open('far', os.O_CREAT | os.O_WRONLY)")
    for letter in b"ABCD":
        await b("os.pwrite(fd, bytes([letter]) * 99999, 0)", letter=letter)
        assert await a.shell(f"{raw}/dynamic r far || echo $?") == f"{letter}\n"
    await job.cut()


async def test_a_program_without_the_shim_reads_the_right_bytes(job, raw, kernel):
    a, b = await job.start(2)
    await b("Path('far').write_text('A' * 99999)")
    assert await a.shell(f"{raw}/static r far || echo $?") == "65\n"
    await b("Path('far').write_text('B' * 99999)")
    assert await a.shell("env -i /bin/cat far") == "B" * 99999
    await job.cut()


@new_kernel
async def test_a_restored_process_is_guarded_too(tmp_path, raw, outside):
    script = f"until [ -e {tmp_path}/gate ]; do sleep 0.05; done; {raw}/static c {outside}/new; true"
    async with Rig(tmp_path / "rig") as rig:
        nodes, spec = await rig.add_nodes("a"), await rig.spec(1, "sh", "-c", script)
        await (run := rig.launch(spec, nodes)).report(Started)
        checkpoint = await run.cut()
        await run.stop()
        (tmp_path / "gate").touch()
        assert f"{outside}/new" in (await rig.launch(spec, nodes, checkpoint).report(Exited)).failure


async def test_a_process_that_cannot_be_guarded_does_not_run(job):
    await job.start(1)
    for each in job.header(0).filters:
        each.length = 0
    ended = await asyncio.to_thread(subprocess.run, "true", env=job.environment(0), capture_output=True, text=True)
    assert ended.returncode == 126 and "does not allow a seccomp filter" in ended.stderr


async def test_nor_does_one_whose_c_library_cannot_be_patched(job):
    (a,) = await job.start(1)
    if await a("ctypes.CDLL(None).prctl(65, 1, 0, 0, 0)"):  # PR_SET_MDWE, as systemd's MemoryDenyWriteExecute
        pytest.skip("needs Linux 6.3")
    ended = await a("subprocess.run('true', capture_output=True, text=True)")
    assert ended.returncode == 126 and "patch its C library" in ended.stderr


@pytest.mark.skipif(not shutil.which("etcdctl"), reason="needs a Go program: Debian's etcd-client")
async def test_a_go_program_that_changes_nothing_runs(job, kernel):
    assert reads_by_itself(shutil.which("etcdctl").encode()) and not reads_by_itself(b"/bin/sh")
    (a,) = await job.start(1)
    assert "version" in await a.shell("etcdctl version")


@new_kernel
async def test_an_ioctl_that_a_signal_breaks_off_loses_no_call(job, raw, monkeypatch):
    ioctl, turns = fcntl.ioctl, itertools.cycle([True, False])

    def interrupted(*arguments):
        if next(turns):
            raise InterruptedError
        return ioctl(*arguments)

    (a,) = await job.start(1)
    monkeypatch.setattr(fcntl, "ioctl", interrupted)
    assert await asyncio.wait_for(a.shell(f"{raw}/static o; {raw}/dynamic o"), 30) == "xx"


async def test_a_static_program_reads_the_jobs_copy_by_the_absolute_paths_that_it_is_given(job, raw, kernel, tmp_path):
    (tmp_path / "target").write_text("A")
    (job.inputs / "link").symlink_to(tmp_path / "target")
    (job.inputs / "data").write_text("A")
    (a,) = await job.start(1)
    await a.shell("echo B > data; echo C > link")
    for path, letter in (("$PWD/data", "B"), ("link", "C"), ("../target", "C"), (tmp_path / "target", "C")):
        assert await a.shell(f"{raw}/static r {path} || echo $?") == f"{ord(letter)}\n"


async def test_a_static_program_reads_the_jobs_copy_through_the_nodes_own_links(job, kernel, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    for name, text in (("current", job.inputs), ("above", job.inputs.parent), ("last", job.inputs / "year")):
        (outside / name).symlink_to(text)
    for name in ("year", "removed"):
        (job.inputs / name).write_text("old\n")
    (a,) = await job.start(1)
    await a.shell(f"echo new > year; echo new > made; rm removed; ln -s {outside}/current/made back")
    for path in ("current/year", "current/made", f"above/{job.inputs.name}/year", "last", "current/back"):
        assert await a.shell(f"echo {outside}/{path} | busybox xargs busybox cat") == "new\n", path
    assert await a.shell(f"echo {outside}/current/removed | busybox xargs busybox cat || echo absent") == "absent\n"
    assert await a.shell(f"echo {outside}/last | busybox xargs busybox readlink") == f"{job.inputs}/year\n"


async def test_a_static_program_can_pass_on_the_paths_that_it_is_shown(job, tmp_path, kernel):
    """To the loader, a script and a socket. The user's directory holds none of these."""
    sources = {
        "-shared -o libseven.so": "int seven() { return 7; }",
        "-o model -L. -lseven": "int main() { return seven(); }",
        "-static -o call": """#include <sys/un.h>
            int main(int count, char **words) {
                struct sockaddr_un to = {1};
                chdir(words[1]), getcwd(to.sun_path, strlen(words[1]) + 1), strcat(to.sun_path, "/s");
                return connect(socket(1, 1, 0), &to, sizeof to);
            }""",
    }
    for options, code in sources.items():
        subprocess.run(["cc", "-w", "-xc", "-", *options.split()], input=code, text=True, cwd=tmp_path, check=True)
    (a,) = await job.start(1)
    await a.shell(f"cp {tmp_path}/libseven.so .; printf '#!/bin/sh\\necho $0' > script; chmod +x script")
    assert await a.shell(f"busybox sh -c 'LD_LIBRARY_PATH=$(pwd -P) {tmp_path}/model' || echo $?") == "7\n"
    assert await a.shell("busybox env $PWD/script") == f"/dev/fd/800/submitter{job.inputs}/script\n"
    if len(f"/dev/fd/800/submitter{job.inputs}/s") < 108:
        await a("(lambda held: [held.bind('s'), held.listen(), held.detach()])(__import__('socket').socket(1))")
        await a.shell(f"{tmp_path}/call $PWD")


def build_with_path(tmp_path, path, call, *flags):
    """It exits with what the call returns."""
    head = "#include <fcntl.h>\n#include <sys/stat.h>\n#include <sys/syscall.h>\nstruct stat status; char byte;"
    raw = 'long raw(long n, long a, long b, long c) { register long d asm("r10") = 0; asm volatile("syscall" : "+a"(n)'
    raw += ' : "D"(a), "S"(b), "d"(c), "r"(d) : "rcx", "r11", "memory"); return n; }'
    code = f'{head}\n{raw}\n#define PATH "{path}"\nint main() {{ return {call}; }}'
    subprocess.run(["cc", "-w", *flags, "-x", "c", "-", "-o", tmp_path / "finder"], input=code.encode(), check=True)
    return tmp_path / "finder"


SIZE_BY = {
    "open": "lseek(open(PATH, O_RDONLY | O_CLOEXEC), 0, 2)",
    "stat": "stat(PATH, &status) ?: status.st_size",
    "chdir": 'chdir(PATH "/..") < 0 ? 7 : 0',
}


@pytest.mark.parametrize("link", ["-static", "-static-pie"])
@pytest.mark.parametrize("call", ["open", "stat"])
async def test_a_static_program_that_finds_the_submitters_path_gets_the_jobs_copy(job, tmp_path, kernel, call, link):
    (job.inputs / "data").touch()
    finder = build_with_path(tmp_path, job.inputs / "data", SIZE_BY[call], link)
    (a,) = await job.start(1)
    assert await a.shell(f"printf 1234567 > data; {finder} || echo $?") == "7\n"
    await job.cut()


@new_kernel
@pytest.mark.parametrize(
    ("call", "link"),
    [
        *itertools.product(SIZE_BY.values(), ["-static", "-static-pie"]),
        ("raw(SYS_openat, AT_FDCWD, PATH, O_RDONLY | O_CLOEXEC)", "-pie"),
        ("raw(SYS_newfstatat, AT_FDCWD, PATH, &status)", "-pie"),
        ("raw(SYS_access, PATH, 0, 0)", "-pie"),
    ],
)
async def test_a_call_that_cannot_be_led_to_the_jobs_copy_fails_the_job(job, tmp_path, monkeypatch, call, link):
    monkeypatch.setattr(tracer, "_ptrace", lambda *_: -1)  # as under Yama's scope 3
    (job.inputs / "data").mkdir()
    finder = build_with_path(tmp_path, job.inputs / "data", call, link)
    (a,) = await job.start(1)
    await a.shell(f"{finder} || true")
    assert str(job.inputs) in job.failures.pop()


@new_kernel
async def test_neither_the_loader_nor_the_shim_waits_for_the_guard(job, monkeypatch):
    (a,) = await job.start(1)
    monkeypatch.setattr(guard.Guard, "_judge_path", None)
    assert await a.shell("ls -lR /etc/ld.so.conf.d >/dev/null; python3 -c 'import ssl, sqlite3; print(1)'") == "1\n"


async def test_a_traced_program_keeps_its_signals_children_and_status(job, kernel):
    (a,) = await job.start(1)
    script = (
        "trap 'echo caught' ALRM; kill -ALRM $$; (busybox sleep 9 & kill -STOP $!; kill -KILL $!); /bin/grep Tracer"
    )
    printed = await a.shell(f"busybox sh -c {shlex.quote(script + ' /proc/self/status; exit 3')} || echo $?")
    assert printed.split() == ["caught", "TracerPid:", "0", "3"]
    await job.cut()


@pytest.fixture
async def own_system_on_old_kernel(job, monkeypatch):
    """Returns a process of a job that has brought a glibc."""
    monkeypatch.setattr(filters, "can_notify", lambda: False)
    await job.start(1)
    job.spaces[0].follow_raw_calls(None, [SYSTEMS_LOADER])
    return await job.process(0)


async def test_an_old_kernel_lets_ordinary_and_traced_programs_look(job, own_system_on_old_kernel):
    python = "import ctypes, ssl, glob, subprocess; libc = ctypes.CDLL(None); libc.nftw(b'd', libc.sched_yield, 9, 0); "
    python += "subprocess.run('true'); print(len(glob.glob('d/**', recursive=True)))"
    script = f'mkdir -p d/e; echo x > d/e/f; find d | wc -l; tar cf t d; cp -r d c; du -s c >&2; python3 -c "{python}"'
    assert await own_system_on_old_kernel.shell(f"{script}; busybox cat c/e/f; rm -r c") == "3\n3\nx\n"
    await job.cut()


@pytest.mark.parametrize("link", ["-static", "-static-pie", "-pie"])
async def test_an_old_kernel_stops_a_look_that_nothing_follows(
    job, own_system_on_old_kernel, tmp_path, monkeypatch, link
):
    monkeypatch.setattr(tracer, "_ptrace", lambda *_: -1)
    finder = build_with_path(tmp_path, "/left/behind", "raw(SYS_openat, AT_FDCWD, PATH, O_RDONLY | O_CLOEXEC)", link)
    await own_system_on_old_kernel.shell(f"{finder} || true")
    assert "SIGSYS" in job.failures.pop()


async def test_a_raw_mapping_never_shows_old_bytes_in_silence(job, kernel):
    """The process maps the file with a `syscall` instruction of its own."""
    (job.inputs / "data").write_bytes(b"1" * 100_000)
    a, b = await job.start(2)
    await b("""
import mmap
code = mmap.mmap(-1, 4096, prot=7)
code.write(bytes.fromhex('4989ca b809000000 0f05 c3'))
raw_mmap = ctypes.CFUNCTYPE(*[ctypes.c_long] * 7)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
at = raw_mmap(0, 100_000, mmap.PROT_READ, mmap.MAP_SHARED, os.open('data', 0), 0)
""")
    await a("os.pwrite(os.open('data', os.O_RDWR), b'3', 99_999)")
    if kernel == "old" and unwatched.keeps_access_times(job.path):
        await asyncio.to_thread(wait_until, lambda: job.failures)
        assert "data was mapped without going through the C library" in job.failures.pop()
    else:
        assert await b("ctypes.string_at(at + 99_999, 1)") == b"3"


@pytest.mark.skipif(not shutil.which("go"), reason="needs Go")
@pytest.mark.parametrize("is_traced", [True, False])
async def test_a_go_program_gets_the_jobs_signals_and_not_the_queues(job, tmp_path, monkeypatch, is_traced):
    """Where it cannot be traced, a queue's signal ends the incarnation instead."""
    if not is_traced:
        monkeypatch.setattr(tracer, "_ptrace", lambda *_: -1)
    env = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "CGO_ENABLED": "0"}
    subprocess.run(["go", "build", "-o", tmp_path, Path(__file__).parent / "programs/waiter.go"], env=env, check=True)
    (a,) = await job.start(1)
    start = "(globals().update(tool=subprocess.Popen([path], stdout=-1)), int(tool.stdout.readline()))[1]"
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        await a(start, path=str(tmp_path / "waiter"))
        assert await a("(tool.send_signal(number), tool.wait(60))[1]", number=int(number)) == -number
    assert await a.shell("trap 'echo caught' TERM; kill $$; :") == "caught\n"
    if not is_traced:
        return
    pid = await a(start, path=str(tmp_path / "waiter"))
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT):
        os.kill(pid, number)
    assert await a("(open('go', 'w').close(), tool.wait(60))[1]") == 0
    assert await a.shell("trap 'echo caught' TERM; busybox kill $$; :") == "caught\n"


@pytest.mark.skipif(not shutil.which("go"), reason="needs Go")
async def test_a_dynamically_linked_go_program_gets_the_jobs_signals_and_its_own_and_not_the_queues(job, tmp_path):
    env = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "CGO_ENABLED": "1"}
    subprocess.run(["go", "build", "-o", tmp_path, Path(__file__).parent / "programs/linked.go"], env=env, check=True)
    (a,) = await job.start(1)
    start = "(globals().update(tool=subprocess.Popen([path], stdout=-1)), int(tool.stdout.readline()))[1]"
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        await a(start, path=str(tmp_path / "linked"))
        assert await a("(tool.send_signal(number), tool.wait(60))[1]", number=int(number)) == -number
    assert await a("subprocess.call([path, 'by itself'], timeout=60)", path=str(tmp_path / "linked")) == 0
    pid = await a(start, path=str(tmp_path / "linked"))
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT):
        os.kill(pid, number)
    assert await a("(open('go', 'w').close(), tool.wait(60))[1]") == 0


@pytest.mark.skipif(not shutil.which("go"), reason="needs Go")
async def test_one_that_is_built_as_pie_is_exempt_and_gets_its_own_signals(job, tmp_path):
    env, path = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "CGO_ENABLED": "0"}, tmp_path / "linked"
    source = Path(__file__).parent / "programs/linked.go"
    subprocess.run(["go", "build", "-buildmode=pie", "-o", path, source], env=env, check=True)
    assert not raw_calls(path)
    (a,) = await job.start(1)
    assert await a("subprocess.call([path, 'by itself'], timeout=60)", path=str(path)) == 0


async def test_a_static_parent_sees_the_signal_that_it_sent(job):
    (a,) = await job.start(1)
    script = "/bin/sh -c 'echo >up; exec /bin/sleep 60' & until [ -e up ]; do :; done; kill $!; wait $!; echo $?"
    assert await a.shell(f"busybox sh -c {shlex.quote(script)}") == "143\n"


async def test_a_static_program_sees_the_ids_of_the_ranks_first_account(job):
    """The first account is only said to be another."""
    (a,) = await job.start(1)
    name = await a.shell("id -un")
    owner.publish(RunPath(Path(job.environment(0)["TOWLINE_RUN_DIR"])), 0, (4242, 4343))
    script = "touch f; busybox id -u; busybox id -g; busybox stat -c %u:%g f; busybox chown 4242:4343 /dev/stdout"
    assert await a.shell(f"{script}; busybox whoami") == f"4242\n4343\n4242:4343\n{name}"


@new_kernel
@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("redirection", ["2>>log", "2>log"])
async def test_what_the_loader_and_the_c_library_print_reaches_a_file_of_the_jobs(job, tmp_path, nodes, redirection):
    source = "#include <stdlib.h>\nint main(void) { void *volatile twice = malloc(8); free(twice); free(twice); }"
    subprocess.run(["cc", "-xc", "-", "-o", tmp_path / "faulty"], input=source, text=True, check=True)
    processes = await job.start(nodes)
    await processes[-1].shell("echo first >> log")
    steps = f"echo before >&2; LD_PRELOAD=$LD_PRELOAD:absent.so /bin/true; {tmp_path}/faulty || echo after >&2"
    await processes[0].shell(f"{{ {steps}; }} {redirection}")
    await processes[-1].shell("echo last >> log")
    text = await processes[-1].shell("cat log")
    words = ["first"] * (">>" in redirection) + ["before", "cannot be preloaded", "double free", "after", "last"]
    assert re.fullmatch(".*".join([*words, ""]), text, re.DOTALL) and "\0" not in text
    assert (await job.fetch(await job.cut()) / "log").read_text() == text


LOCATE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    char text[4096] = "";
    readlink("forcing", text, sizeof text);
    printf("%s %s %s %s", text, getcwd(0, 0), realpath("forcing/wind", 0), realpath("era5/wind", 0));
}
"""


async def test_a_static_program_is_told_the_submitters_paths(job, tmp_path, kernel):
    subprocess.run(["cc", "-xc", "-", "-static", "-o", tmp_path / "locate"], input=LOCATE, text=True, check=True)
    (a,) = await job.start(1)
    said = await a.shell(f"mkdir era5; touch era5/wind; ln -s $PWD/era5 forcing; {tmp_path}/locate")
    assert said.split() == [f"{job.inputs}{rest}" for rest in ("/era5", "", "/era5/wind", "/era5/wind")]
