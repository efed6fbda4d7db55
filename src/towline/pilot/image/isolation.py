"""Refuses a process that the kernel treats differently from how it would treat the restored one."""

import contextlib
import os
from collections.abc import Container, Iterable

from towline.pilot.fence import NoFence
from towline.pilot.image.refusals import UnknownState, Unsupported
from towline.pilot.process import procfs
from towline.protocol.levels import Since

# A process without privileges can enter the other kinds of namespace only by way of the first.
_LINKS = {"ns/user": "a namespace", "ns/mnt": "a namespace", "root": "a root directory"}
_SHARED_WITH_PARENT = {1: "memory", 2: "descriptors", 3: "current directory"}  # by kcmp's number for each
_OUR_FILTERS = 1


def _links(pid: int, names: Iterable[str] = _LINKS) -> dict[str, bytes]:
    links = {}
    for name in names:
        with contextlib.suppress(FileNotFoundError):  # a kernel without that kind
            links[name] = procfs.link(pid, name)
    return links


def _filters(status: dict[bytes, bytes]) -> int:
    return int(status.get(b"Seccomp_filters", 0))


class Isolation:
    def __init__(self, fence: NoFence) -> None:
        self._links = {name: fence.namespace(name) or target for name, target in _links(os.getpid()).items()}
        status = procfs.table(os.getpid(), "status")
        self._names = list(_LINKS) if int(status[b"CapEff"], 16) else ["ns/user"]
        self._filters = _filters(status) + _OUR_FILTERS

    def check(self, pid: int, status: dict[bytes, bytes], job_pids: Container[int], level: int) -> None:
        for name, target in _links(pid, self._names).items():
            if target != self._links[name]:
                raise UnknownState(f"has {_LINKS[name]} of its own, as in a container. Run it directly")
        if _filters(status) > self._filters:
            raise UnknownState("has a seccomp filter of its own. Turn its sandbox off")
        if (tracer := int(status[b"TracerPid"])) in job_pids:
            raise UnknownState("is being traced. Run without the debugger")
        if tracer and level >= Since.TRACED_STAY_UNSAVED and os.path.exists(f"/proc/self/task/{tracer}"):
            raise Unsupported("is a Go program, whose calls could not be followed after a move. Let it end sooner")
        if (parent := int(status[b"PPid"])) in job_pids:
            for kind, what in _SHARED_WITH_PARENT.items():
                if procfs.shares(pid, parent, kind):
                    raise UnknownState(f"shares its {what} with its parent, by clone(). Use fork or threads")
