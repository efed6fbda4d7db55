"""Profilers, allocators and sanitizers that are preloaded or linked in."""

import os
import re
from collections.abc import Iterable

from towline.protocol.base import Refusal

# A centre or a sandbox preloads these into every process, for its own ends.
_OF_THIS_MACHINE = re.compile(
    r"lib(xalt|darshan|nss_wrapper|fakeroot|fakechroot|spindle|snoopy|pxmon|towline)\w*[-.].*"
)
_SANITIZER = re.compile(r"lib(clang_rt\.)?(hwa|l|m)san[-.].*")
_MEMORY_SANITIZER = b"\0__msan_init\0"  # clang links its sanitizers statically
_NAMES_WITHIN_BYTES = 4 << 20  # the loader's table of names comes early in a file


def preloaded(value: str) -> list[str]:
    """The entries of an LD_PRELOAD that go with a job."""
    return [each for each in re.split("[: ]", value) if each and not _OF_THIS_MACHINE.fullmatch(os.path.basename(each))]


def refuse_tools(program: str, libraries: Iterable[str]) -> None:
    with open(program, "rb") as file:
        names = file.read(_NAMES_WITHIN_BYTES)
    if any(_SANITIZER.fullmatch(os.path.basename(each)) for each in libraries) or _MEMORY_SANITIZER in names:
        raise Refusal(
            f"{program} uses a sanitizer that cannot start beside Towline's libraries. Build it without "
            "-fsanitize=leak or memory. -fsanitize=address, thread and undefined work"
        )
    if b"\0__monstartup\0" in names:
        raise Refusal(
            f"{program} was built for gprof, whose ranks would all write gmon.out by raw system calls as they end. "
            "Build it without -pg; a profiler that wraps MPI's calls works"
        )
