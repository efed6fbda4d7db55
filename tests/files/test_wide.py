"""On many nodes, every way of looking at another node's new file finds it."""

import asyncio
import errno

from tests.files.test_unobserved import new_kernel
from towline.pilot.files.tracing import filters

NODES = 10

WATCH = """
libc = ctypes.CDLL(None)
events = libc.inotify_init1(os.O_NONBLOCK)
assert libc.inotify_add_watch(events, b'.', 0x100) >= 0
"""


async def test_each_kind_of_call_finds_a_file_that_another_node_has_made(job):
    maker, *_, user = await job.start(NODES)
    await user("import socket")
    uses = {
        "Path('{}/f').read_text()": "new\n",
        "Path('{}/link').read_text()": "new\n",
        "Path(os.getcwd(), '{0}/../{0}/link').read_text()": "new\n",
        "os.stat('{}/f').st_size": 4,
        "os.stat('f', dir_fd=os.open('{}', os.O_PATH)).st_size": 4,
        "os.stat('/proc/self/cwd/{}/f').st_size": 4,
        "os.stat('{}/f/below')": errno.ENOTDIR,
        "os.access('{}/f', os.R_OK)": True,
        "sorted(os.listdir('{}'))": ["f", "link"],
        "os.read(os.open('{}/f', os.O_RDWR | os.O_CREAT), 9)": b"new\n",
        "os.read(os.open('{}/link', os.O_RDWR | os.O_CREAT), 9)": b"new\n",
        "os.open('{}/f', os.O_CREAT | os.O_EXCL)": errno.EEXIST,
        "os.mkdir('{}/f')": errno.EEXIST,
        "os.symlink('x', '{}/f')": errno.EEXIST,
        "os.link('{0}/link', '{0}/f', follow_symlinks=False)": errno.EEXIST,
        "os.link('{0}/f', '{0}/g') or os.stat('{0}/g').st_nlink": 2,
        "os.rename('{0}/f', '{0}/g') or os.stat('{0}/g').st_size": 4,
        "os.rename('{0}/link', '{0}/f') or os.listdir('{0}')": ["f"],
        "os.unlink('{}/f')": None,
        "os.unlink('{0}/link') or os.rmdir('{0}')": errno.ENOTEMPTY,
        "os.unlink('{0}/link') or os.mkdir('{0}x') or os.rename('{0}x', '{0}')": errno.ENOTEMPTY,
        "os.chmod('{}/f', 0o600)": None,
        "os.utime('{}/f')": None,
        "os.truncate('{}/f', 1)": None,
        "subprocess.run('{}/f')": errno.EACCES,
        "socket.socket(socket.AF_UNIX).bind('{}/f')": errno.EADDRINUSE,
        "socket.socket(socket.AF_UNIX).connect('{}/f')": errno.ECONNREFUSED,
        "os.stat('{}/absent')": errno.ENOENT,
    }
    for folder, (code, expected) in enumerate(uses.items()):
        await maker.shell(f"mkdir {folder}; cd {folder}; echo new > draft; mv draft f; ln -s f link")
        await job.spaces[0].flush()
        assert (job.spaces[-1].cwd / f"{folder}/f").exists() != filters.can_notify()
        result = await user.attempt(code.format(folder))
        assert getattr(result, "errno", result) == expected, code
    assert (await job.fetch() / "0/f").read_text() == "new\n"


async def test_a_file_that_its_writer_has_claimed_is_read_whole(job):
    writer, *_, reader = await job.start(NODES)
    await writer("log = os.open('log', os.O_CREAT | os.O_WRONLY, 0o644)")
    for _ in range(3):
        await writer("os.write(log, b'line ')")
        await job.spaces[0].flush()
    await writer("os.write(log, b'last')")
    assert await reader.shell("cat log") == "line line line last"


async def test_all_nodes_create_one_file_and_their_own_at_once(job):
    processes = await job.start(NODES, delay_s=0.001)
    code = """
for turn in range(20):
    os.pwrite(os.open(f'all{turn}', os.O_CREAT | os.O_WRONLY, 0o644), b'%d' % node, node)
    Path(f'own{turn}.{node}').write_text(str(node))
"""
    await asyncio.gather(*(each(code, node=node) for node, each in enumerate(processes)))
    assert await processes[5].shell("cat all* own*") == "0123456789" * 40
    assert len(list((await job.fetch()).iterdir())) == 20 * (NODES + 1)


async def test_a_watch_on_a_directory_reports_another_nodes_file(job):
    maker, *_, watcher = await job.start(NODES)
    await watcher(WATCH)
    await maker.shell("touch fresh")
    assert b"fresh" in await watcher("os.read(events, 4096)")


RAW_CALL = """
import mmap
code = mmap.mmap(-1, 4096, prot=7)
code.write(bytes.fromhex('4889c8 0f05 c3'))
kinds = ctypes.c_long, *[ctypes.c_void_p] * 4
raw_call = ctypes.CFUNCTYPE(*kinds)(ctypes.addressof(ctypes.c_char.from_buffer(code)))  # the number comes last
names = ctypes.create_string_buffer(4096)
"""


@new_kernel
async def test_raw_system_calls_find_another_nodes_file(job):
    maker, *others = await job.start(NODES)
    await maker.shell("touch fresh")
    looks = [
        "raw_call(b'fresh', 0, 0, 21) == 0",
        "raw_call(b'fresh', 0o644, 0, 90) == 0",
        "raw_call(b'fresh', -1, -1, 92) == 0",
        "raw_call(b'fresh', 0, 0, 194) >= 0",
        "raw_call(b'fresh', 0, 0, 132) == 0",
        "raw_call(b'fresh', 0, 0, 76) == 0",
        "raw_call(os.open('.', os.O_RDONLY), names, 4096, 217) and b'fresh' in names.raw",
        "ctypes.CDLL(None).syscall(78, os.open('.', os.O_RDONLY), names, 4096) and b'fresh' in names.raw",
    ]
    for process, look in zip(others, looks, strict=False):
        await process(RAW_CALL)
        assert await process(look), look
