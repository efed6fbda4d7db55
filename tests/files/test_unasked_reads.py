"""What is read without a call, by a mapping or by the kernel, is as current as what `read` gives."""

import asyncio
import sys

import pytest

from tests.support.rig import Rig
from towline.protocol.orders import Exited

MAP = "import mmap; fd = os.open('f', os.O_RDWR); mapped = mmap.mmap(fd, 0, prot=mmap.PROT_READ)"


@pytest.mark.parametrize("overwritten_bytes", [1, 100_000])
async def test_a_mapping_is_never_older_than_a_write_that_a_third_node_has_since_changed(job, overwritten_bytes):
    (job.inputs / "f").write_bytes(bytes(100_000))
    nodes = await job.start(3, delay_s=0.01)
    for node in nodes:
        await node(MAP)
    changer, writer, reader = nodes
    for step in range(1, 11):
        await writer("os.pwrite(fd, bytes([step]) * 100_000, 0)", step=step)
        change = "os.pwrite(fd, bytes([step]) * size, 100_000 - size)"
        looked = reader("mapped[0], mapped[-1]")
        _, seen = await asyncio.gather(changer(change, step=step, size=overwritten_bytes), looked)
        assert seen == (step, step)


@pytest.mark.parametrize("sign", ["Path(f'done{step}').touch()", "os.pwrite(fd, bytes([step]), 0)"])
async def test_a_mapping_is_current_once_a_later_name_or_byte_shows(job, sign):
    (job.inputs / "f").write_bytes(bytes(200_000))
    writer, reader = await job.start(2, delay_s=0.01)
    for node in (writer, reader):
        await node(MAP)
    for step in range(1, 6):
        wait = "while not os.access(f'done{step}', os.F_OK) and mapped[0] != step: pass\nseen = mapped[-1]"
        write = f"time.sleep(0.05), os.pwrite(fd, bytes([step]) * 100_000, 100_000), {sign}"
        await asyncio.gather(reader(wait, step=step), writer(write, step=step))
        assert await reader("seen") == step


@pytest.mark.parametrize("size", [8, 100_000], ids=["sent_along", "fetched"])
@pytest.mark.parametrize("look", ["mapped[size - 1]", "os.pread(fd, 1, size - 1)[0]"])
async def test_a_flag_that_is_polled_never_shows_before_the_file_that_it_tells_of(job, look, size):
    (job.inputs / "f").write_bytes(bytes(size))
    _, writer, reader = await job.start(3, delay_s=0.01)  # changes go by way of the first node, and a fetch does not
    await writer("fd = os.open('f', os.O_RDWR)")
    await reader(MAP if "mapped" in look else "fd = os.open('f', os.O_RDONLY)")
    write = """for step in range(1, 101):
        Path(f'step{step}').touch(), os.pwrite(fd, bytes([step]), size - 1), time.sleep(0.003)"""
    poll = f"""step, missing = 0, set()\nwhile step < 100:
        if (step := {look}) and not os.access(f'step{{step}}', os.F_OK): missing.add(step)"""
    await asyncio.gather(reader(poll, size=size), writer(write, size=size))
    assert await reader("missing") == set()


async def test_a_library_that_is_renamed_into_place_is_whole_once_its_name_shows(job):
    a, b = await job.start(2, delay_s=0.01)
    await a.shell("echo 'int f(void) { return 7; } char t[300000] = {1};' | cc -shared -fPIC -x c -o $TMPDIR/built -")
    for step in range(5):
        load = "while not os.access(name, os.F_OK): pass\nassert ctypes.CDLL(name).f() == 7"
        name = f"./kernel{step}.so"
        await asyncio.gather(b(load, name=name), a.shell(f"sleep 0.05; cp $TMPDIR/built draft; mv draft {name}"))


@pytest.mark.parametrize(
    "build",
    [
        "cp /bin/sh shell; printf '#!./shell\\necho 7' > program",
        "cp /bin/sh shell; printf '#!/dev/fd/800/work/shell\\necho 7' > one; chmod +x one; echo '#!one' > program",
        "cp /lib64/ld-linux-x86-64.so.2 loader;"
        " echo 'int puts(); int main() { puts(\"7\"); }' | cc -x c - -o program -Wl,--dynamic-linker=./loader",
    ],
)
async def test_the_kernel_finds_an_interpreter_that_another_node_wrote(job, build):
    a, b = await job.start(2)
    await a.shell(f"{build}; chmod +x program")
    assert await b("subprocess.check_output('./program')") == b"7\n"


BUILD_AND_LOAD = """
import _ctypes, ctypes, subprocess
from mpi4py import MPI

def on_rank(rank, script):
    if MPI.COMM_WORLD.rank == rank:
        subprocess.run(script, shell=True, check=True)
    MPI.COMM_WORLD.Barrier()

def build(name, source, options=""):
    on_rank(0, f"echo '{source}' | cc -fPIC -x c - -x none -o $TMPDIR/built {options}; touch {name}; chmod +x {name}")
    on_rank(0, f"dd if=$TMPDIR/built of={name} bs=1k conv=notrunc status=none")

for version in (1, 2, 3):
    build("helper.bin", f"int g(void) {{ return {version}; }} char t[30000] = {{1}};", "-shared -Wl,-soname,helper.bin")
    build("kernel.oct", f"int g(); int f(void) {{ return {version}0 + g(); }}", "-shared helper.bin -Wl,-rpath,.")
    build("main", f"int g(); int main(void) {{ return {version}0 + g(); }}", "helper.bin")
    if MPI.COMM_WORLD.rank == 1:
        plugin = ctypes.CDLL("./kernel.oct")
        print(plugin.f(), subprocess.run("LD_LIBRARY_PATH=$PWD ./main", shell=True).returncode)
        _ctypes.dlclose(plugin._handle)
    MPI.COMM_WORLD.Barrier()
"""


async def test_the_loader_runs_the_code_that_another_node_wrote_last_whatever_it_is_called(tmp_path):
    async with Rig(tmp_path / "rig") as rig:
        nodes = await rig.add_nodes("a", "a")
        exited = await rig.launch(await rig.spec(2, sys.executable, "-c", BUILD_AND_LOAD), nodes).report(Exited)
        assert (exited.failure, await rig.printed(exited)) == (None, "11 11\n22 22\n33 33\n")
