"""A system call that goes round the C library gives the library's result, or its job does not run on that node."""

import os
import random
import shutil
import subprocess

import pytest

from tests.files.nodes import running_job
from tests.image.node import build
from tests.programs.test_raw_calls import INLINE, WAYS, compiled
from tests.support.command import towline  # noqa: F401
from tests.support.rig import Rig
from towline.pilot.files.tracing import filters, raw_calls, tracer
from towline.pilot.files.tracing.glibc_calls import SYSTEMS_LOADER, examine
from towline.protocol.causes import FileLacking
from towline.protocol.orders import Broken, Exited, Started


async def end_of(rig, *argv, inputs=None, **options):
    run = rig.launch(await rig.spec(1, *map(str, argv), inputs=inputs, **options), await rig.add_nodes("a"))
    return await run.report(Exited | Broken)


@pytest.mark.parametrize(
    "use", ["./program", "sh -c ./program", "cp program $TMPDIR/p; $TMPDIR/p", "busybox sh -c ./program", "LIBRARY"]
)
async def test_a_call_that_gives_an_id_fails_the_job_however_its_code_is_reached(tmp_path, use):
    (inputs := tmp_path / "in").mkdir()
    compiled(inputs, WAYS["inline"], "-DNUMBER=39", *(["-shared", "-fPIC"] if use == "LIBRARY" else []))
    script = "python3 -c 'import ctypes; ctypes.CDLL(\"./program\")'" if use == "LIBRARY" else use
    async with Rig(tmp_path / "rig") as rig:
        report = await end_of(rig, "sh", "-c", f"{script} || true", inputs=inputs)
    assert "makes the system call getpid without the C library" in report.failure


async def test_a_look_at_any_offset_in_its_page_never_misses_an_input(tmp_path):
    loaders = [offset for number, offset in examine(SYSTEMS_LOADER)[1] if number == filters.Call.OPENAT]
    assert loaders
    for offset in [*loaders, *random.Random(1).sample(range(4096), 2)]:
        (inputs := tmp_path / f"in{offset}").mkdir()
        build("call_at_loaders_offset.c", inputs, f"-DOFFSET={offset}")
        async with Rig(tmp_path / f"rig{offset}") as rig:
            report = await end_of(rig, "./call_at_loaders_offset", inputs=inputs, input_path="/submitted/from")
            if offset in loaders:
                assert "same offset in its page as one of the loader's" in str(report.cause)
            else:
                assert "without going through the C library" in report.failure


async def test_a_program_that_looks_by_itself_is_kept_off_an_old_kernel_even_at_a_move(tmp_path, monkeypatch):
    program = str(compiled(tmp_path, WAYS["inline"], "-DNUMBER=21"))
    async with running_job(tmp_path) as job:
        await job.start(2)
        await job.spaces[1].admit_code(program, program)
        saved = await job.cut()
        monkeypatch.setattr(filters, "can_notify", lambda: False)
        with pytest.raises(PermissionError):
            await job.start(1, saved)
        await job.start(1)
        with pytest.raises(PermissionError):
            await job.spaces[0].admit_code(program, program)
        assert ["on a kernel before Linux 5.8" in job.breaks.pop() for _ in range(2)] == [True, True]
        await job.start(1, allows_raw_calls=True)
        await job.spaces[0].admit_code(program, program)


async def test_a_static_tool_is_kept_off_a_node_that_forbids_ptrace(tmp_path, monkeypatch):
    busybox = shutil.which("busybox")
    async with running_job(tmp_path) as job:
        await job.start(1)
        await job.spaces[0].admit_code(busybox, busybox)
        monkeypatch.setattr(tracer, "_ptrace", lambda *_: -1)
        monkeypatch.setattr(raw_calls, "_can_trace", raw_calls._can_trace.__wrapped__)
        await job.start(1)
        for ordinary in ("/sbin/ldconfig", "/bin/cat", os.fsdecode(SYSTEMS_LOADER)):
            await job.spaces[0].admit_code(ordinary, ordinary)
        with pytest.raises(PermissionError):
            await job.spaces[0].admit_code(busybox, busybox)
        assert "busybox is a static or Go program" in job.breaks.pop()


def test_the_remedy_works_from_the_command_line(towline):  # noqa: F811
    compiled(towline.cwd, f'int main(void) {{ long n = 39; {INLINE}; puts(n > 0 ? "ran" : ""); return 0; }}')
    assert "--raw-calls allow" in towline("run", "-n", 1, "./program", status=1).stderr
    assert towline("run", "-n", 1, "--raw-calls", "allow", "./program").stdout == "ran\n"


@pytest.mark.parametrize(
    "use",
    [
        "{loader} ./program",
        "{loader} --inhibit-cache --argv0 other {site}/tool",
        "{site}/tool",
        "LD_LIBRARY_PATH={site} {site}/opener libouter.so",
        "{site}/opener {site}/libouter.so",
    ],
)
async def test_so_does_one_that_only_the_loader_finds(tmp_path, use):
    (inputs := tmp_path / "in").mkdir()
    (site := tmp_path / "site").mkdir()
    compiled(inputs, WAYS["inline"], "-DNUMBER=39")

    def link(name, source, *flags):
        command = ["cc", "-xc", "-", "-o", site / name, f"-L{site}", f"-Wl,-rpath,{site}", *flags]
        subprocess.run(command, input=source, text=True, check=True)

    link("libinner.so", f"int ask(void) {{ long n = 39; {INLINE}; return n < 0; }}", "-shared", "-fPIC")
    link("libouter.so", "int ask(void); int pass(void) { return ask(); }", "-shared", "-fPIC", "-linner")
    link("tool", "int pass(void); int main(void) { return pass(); }", "-louter")
    link("opener", "#include <dlfcn.h>\nint main(int n, char **words) { return !dlopen(words[1], RTLD_NOW); }")
    script = use.format(loader=os.fsdecode(SYSTEMS_LOADER), site=site)
    async with Rig(tmp_path / "rig") as rig:
        report = await end_of(rig, "sh", "-c", f"{script} || true", inputs=inputs)
    assert "makes the system call getpid without the C library" in report.failure


@pytest.mark.parametrize(("asks", "allows"), [(True, False), (True, True), (False, False)])
async def test_a_job_leaves_another_account_only_if_it_asks_the_kernel_for_its_user(
    tmp_path, monkeypatch, asks, allows
):
    """The first node is only told that its account is another."""
    (inputs := tmp_path / "in").mkdir()
    wait = "long n = 102; while (getuid() != 4242) usleep(10000)"
    tell = 'printf("%d %ld ", getuid(), n); fflush(0); return system("busybox id -u")'
    compiled(inputs, f"int system(const char *); int main(int count) {{ {wait}; if (count > 1) {INLINE}; {tell}; }}")
    (tmp_path / "sitecustomize.py").write_text(
        "import types\nfrom towline.pilot.process import owner\n"
        "owner.os = types.SimpleNamespace(getuid=lambda: 4242, getgid=lambda: 4343)"
    )
    async with Rig(tmp_path / "rig") as rig:
        spec = await rig.spec(1, "./program", *["ask"] * asks, inputs=inputs, allows_raw_calls=allows)
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", str(tmp_path))
            first = rig.launch(spec, await rig.add_nodes("a"))
        await first.report(Started)
        saved = await first.cut()
        await first.stop()
        report = await rig.launch(spec, await rig.add_nodes("a"), saved).report(Exited | Broken)
        if asks and not allows:
            assert isinstance(report.cause, FileLacking) and "calls getuid without the C library" in str(report.cause)
        else:
            assert await rig.printed(report) == f"4242 {os.getuid() if asks else 102} 4242\n"
