"""Each call that takes a path does as in a plain directory, although it is the first use of its files on that node."""

import subprocess
from pathlib import Path

from tests.files.nodes import Puppet
from tests.files.test_unobserved import new_kernel
from towline.pilot.files import workspace
from towline.pilot.files.tracing.filters import ASKS_FOR_ACCOUNT, NEED_NAMES, PATH_CALLS, Call

LIBC = "__import__('ctypes').CDLL(None)"
CALLS = [
    *(f"{LIBC}.renameat2(-100, a, -100, b, {flags})" for flags in (0, 1)),
    *(f"{LIBC}.{name}(a, b)" for name in ("link", "symlink", "rename")),
    *(f"{LIBC}.{name}(a)" for name in ("unlink", "rmdir", "chdir")),
    *(f"{LIBC}.{name}(a, None)" for name in ("utime", "utimes", "access", "truncate")),
    *(f"{LIBC}.{name}(a, 0o600)" for name in ("chmod", "mkdir")),
    *(f"{LIBC}.{name}(a, -1, -1)" for name in ("chown", "lchown")),
    *(f"{LIBC}.{name}(a, None, 0)" for name in ("listxattr", "llistxattr")),
    *(
        f"os.{name}(a, 'user.x', follow_symlinks={follows})"
        for name in ("getxattr", "removexattr")
        for follows in (0, 1)
    ),
    *("os.stat(a).st_size", "os.readlink(a)", "open(a, 'x')", "Path(a.decode()).write_text('new')"),
    *(
        f"subprocess.run([*{line!r}.split(), a, b]).returncode"
        for line in ("mv -n", "mv -b", "cp -n", "cp -a", "ln -f")
    ),
]
LOOK = "find . -type f -printf '%p %m %n %s ' -exec cat {} ';' -printf '\\n' | sort"


@new_kernel
async def test_a_call_does_not_depend_on_whether_the_node_has_its_files(job, tmp_path, as_if_large, monkeypatch):
    monkeypatch.setattr(workspace, "_LITTLE_BYTES", 0)
    (tmp_path / "plain").mkdir()
    maker, user = await job.start(2)
    plain = await Puppet.start(tmp_path / "plain")
    try:
        for each in (maker, plain):
            await each.shell(f"for n in $(seq {len(CALLS)}); do printf one > a$n; printf two > b$n; done")
            await each.shell("mkdir other; : > other/unused")
        await job.cut()
        for number, code in enumerate(CALLS, 1):
            names = {"a": b"a%d" % number, "b": b"b%d" % number}
            assert repr(await user.attempt(code, **names)) == repr(await plain.attempt(code, **names)), code
            assert not (job.spaces[1].cwd / "other/unused").exists(), f"{code} has laid out all files"
        assert await user.shell(LOOK) == await plain.shell(LOOK)
    finally:
        await plain.kill()


@new_kernel
async def test_the_loader_can_be_given_a_program_that_the_node_lacks(job, as_if_large):
    maker, user = await job.start(2)
    await maker.shell("cp /bin/echo listed; cp /bin/echo run")
    await job.cut()
    assert "libc.so" in await user.shell("ldd ./listed")
    assert "hello" in await user.shell("/lib64/ld-linux-x86-64.so.2 --library-path /nowhere ./run hello")
    await job.cut()


def test_the_library_marks_every_call_that_the_filter_would_stop(tmp_path):
    """Or its own call would wait for the proxy, perhaps under a lock that the proxy needs."""
    source = '#include "image/syscall.h"\n#include <stdio.h>\n'
    source += 'int main(void) { for (int n = 0; n < 1000; n++) if (is_filtered(n)) printf("%d ", n); }'
    command = ["cc", "-I", Path(__file__).parents[2] / "native", "-xc", "-", "-o", tmp_path / "marked"]
    subprocess.run(command, input=source, text=True, check=True)
    marked = set(map(int, subprocess.check_output(tmp_path / "marked").split()))
    assert {*Call, *PATH_CALLS, *NEED_NAMES, *ASKS_FOR_ACCOUNT} - marked == {Call.MMAP}  # which marks its descriptor
