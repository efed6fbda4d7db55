"""Keeps a port from waiting for libraries that its provider never calls.

Distributions link libfabric with the PSM libraries, and each of those times the processor for 0.1 s as it is loaded.
A rank opens a new port after every move, so it is given copies of them that run no constructor.
"""

import contextlib
import os
import tempfile
from pathlib import Path

from towline.host.elf import SYSTEM_LIBRARY_DIRS, without_constructors
from towline.pilot.fabric.network.providers import KNOWN, Provider, sites_library_dirs

_IDLE = ("libpsm2.so.2", "libinfinipath.so.4")  # none of KNOWN needs them: psm3 and opx have that code built in


def copy_idle_libraries(provider: Provider, directory: Path) -> None:
    """Where a copy cannot be made or run, the port loads the original."""
    for name in _IDLE if provider in KNOWN and not os.statvfs(directory).f_flag & os.ST_NOEXEC else ():
        places = (Path(each, name) for each in (*sites_library_dirs(), *SYSTEM_LIBRARY_DIRS))
        with contextlib.suppress(OSError, ValueError):
            if not (directory / name).exists() and (original := next(filter(os.path.isfile, places), None)):
                with tempfile.NamedTemporaryFile(dir=directory) as copy:  # other proxies on this host share the folder
                    copy.write(without_constructors(original.read_bytes()))
                    copy.flush()
                    os.link(copy.name, directory / name, follow_symlinks=False)
