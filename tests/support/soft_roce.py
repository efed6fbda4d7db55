"""Real verbs without the hardware: Debian's kernel with Soft-RoCE, under qemu's software emulation.

The guest has no network card, only a dummy interface. It sees this machine's files read-only, but for one directory.
`scripts/setup dev` unpacks the kernel. To try a command: `python -m tests.support.soft_roce COMMAND...`
"""

import lzma
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

KERNEL = Path(sys.prefix, "kernel")
_TOP = Path(__file__).parents[2]
_MODULES = ("virtio_pci", "9pnet_virtio", "9p", "dummy", "crc32_generic", "rdma_rxe", "rdma_ucm")
_INIT = """#!/busybox sh
for module in /modules/*; do /busybox insmod $module; done
mount="/busybox mount"
$mount -t 9p -o trans=virtio,msize=512000,ro,cache=loose root /root
$mount -t proc proc /root/proc
$mount -t sysfs sysfs /root/sys
$mount -t devtmpfs devtmpfs /root/dev
$mount -t tmpfs tmpfs /root/run
/busybox mkdir /root/dev/shm /root/run/tmp /root/run/exchange
/busybox ln -s /proc/self/fd /root/dev/fd
$mount -t tmpfs tmpfs /root/dev/shm
$mount -t 9p -o trans=virtio,msize=512000 exchange /root/run/exchange
/busybox chroot /root /bin/sh -c 'exec /bin/sh /run/exchange/script >/run/exchange/output 2>&1 </dev/null'
echo $? >/root/run/exchange/status
/busybox poweroff -f
"""
LIMIT_S = 1200
_SCRIPT = """set -e
export PATH=/usr/sbin:/usr/bin HOME=/run/tmp TMPDIR=/run/tmp
ip link set lo up
ip link add ib0 up mtu 9000 type dummy
ip address add 192.0.2.1/24 dev ib0
rdma link add rxe0 type rxe netdev ib0
ulimit -l unlimited
cd {top}
exec {command}
"""


def why_unavailable():
    has_tools = shutil.which("qemu-system-x86_64") and shutil.which("busybox")
    return "" if has_tools and KERNEL.exists() else "it needs qemu and Debian's kernel: run scripts/setup dev"


def _in_loading_order(names, files, loaded):
    for name in (each.replace("-", "_") for each in names):
        if name in files and name not in loaded:  # or it is built in
            code = files[name].read_bytes()
            code = lzma.decompress(code) if files[name].suffix == ".xz" else code
            _in_loading_order(re.search(rb"\0depends=([\w,-]*)", code)[1].decode().split(","), files, loaded)
            loaded[name] = code
    return loaded


def _first_file_system(top):
    for directory in ("modules", "root"):
        (top / directory).mkdir(parents=True)
    files = {path.name.partition(".")[0].replace("-", "_"): path for path in KERNEL.rglob("*.ko*")}
    for index, code in enumerate(_in_loading_order(_MODULES, files, {}).values()):
        (top / "modules" / f"{index:02}.ko").write_bytes(code)
    shutil.copy(shutil.which("busybox"), top)
    (top / "init").write_text(_INIT)
    (top / "init").chmod(0o755)
    names = b"\n".join(bytes(path.relative_to(top)) for path in sorted(top.rglob("*")))
    return subprocess.run(
        ["busybox", "cpio", "-oH", "newc"], cwd=top, input=names, capture_output=True, check=True
    ).stdout


def run_in_guest(command, limit_s=LIMIT_S):
    """Returns the command's exit status and its output. A guest that outlasts the limit shows its console."""
    with tempfile.TemporaryDirectory() as name:
        work = Path(name)
        (work / "initrd").write_bytes(_first_file_system(work / "first"))
        (work / "script").write_text(_SCRIPT.format(top=shlex.quote(str(_TOP)), command=shlex.join(map(str, command))))
        sharing = "local,security_model=none,multidevs=remap"
        qemu = [
            *("qemu-system-x86_64", "-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot"),
            # One thread: with one for each processor, a guest that patches its own code, as Linux does, can lock up.
            *("-accel", "tcg,thread=single", "-cpu", "max", "-smp", "4", "-m", "2G", "-initrd", work / "initrd"),
            *(
                "-kernel",
                next(KERNEL.glob("boot/vmlinuz-*")),
                "-append",
                "console=ttyS0 quiet panic=-1 mitigations=off",
            ),
            *("-virtfs", f"{sharing},mount_tag=root,path=/,readonly=on"),
            *("-virtfs", f"{sharing},mount_tag=exchange,path={work}"),
        ]
        ended = subprocess.run(["timeout", str(limit_s), *qemu], stdin=subprocess.DEVNULL, capture_output=True)
        status, output = (path.read_bytes() if path.exists() else b"" for path in (work / "status", work / "output"))
        return int(status or -1), (output + ended.stdout + ended.stderr).decode(errors="replace")


if __name__ == "__main__":
    status, output = run_in_guest(sys.argv[1:])
    print(output, end="")
    sys.exit(status)
