"""Real sites whose stores lie on small file systems, in mount and network namespaces that only the case has."""

import os
import subprocess
import sys

if os.environ.get("CASE_HAS_NAMESPACE") != "1":
    words = ["unshare", "-mn", "--propagation", "private", *([] if os.geteuid() == 0 else ["-r"])]
    if subprocess.run([*words, "ip", "link", "set", "lo", "up"]).returncode:
        sys.exit(2)
    os.execvpe("unshare", [*words, sys.executable, *sys.argv], dict(os.environ, CASE_HAS_NAMESPACE="1"))
subprocess.run(["ip", "link", "set", "lo", "up"])

import contextlib
import os
import shutil
import subprocess
import sys

from core_room import MB, build


def disk(s, name, size_mb, more=""):
    (path := s.top / name).mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mb * MB},mode=700{more}", "case", path], check=True)
    s.endings.append(lambda: subprocess.run(["umount", "-l", path]))
    return path


def set_stores(s, site, paths):
    with s.editing() as settings:
        settings["sites"][site]["stores"] = [
            {"address": f"127.0.0.1:{21000 + s.port(site) - s.first + index}", "path": str(path)}
            for index, path in enumerate(paths)
        ]


def model(s, *options, memory_mb=0, output_mb=0, seconds=0, status=0):
    if not (s.work / "model").exists():
        build(s.work)
    return s.submit("-n", 1, "--software", "site", *options, "--", "./model", memory_mb, output_mb, seconds, status)


def fill(path):
    """As another user of the file system would."""
    with contextlib.suppress(OSError), open(path / "somebody-elses", "ab", buffering=0) as file:
        while file.write(bytes(65536)):
            pass


def free_mb(path):
    return shutil.disk_usage(path).free // MB
