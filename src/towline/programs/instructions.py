"""Notices binaries that were compiled for AVX-512, as by -march=native, and would crash on a site without it."""

import functools
import itertools
import mmap
import re
from collections.abc import Iterable
from pathlib import Path

from towline.host.elf import is_elf

# The commonest moves and arithmetic with an EVEX prefix. Random data matches about once in 2 GB.
_AVX512 = re.compile(rb"\x62[\x61\x71\xe1\xf1][\x7c\x7d\xfd\xfe\xff][\x08\x28\x48][\x10\x11\x28\x29\x58\x59\x6f\x7f]")
_LEAST_MATCHES = 3
# Signs that a binary chooses its instructions at run time: a CPUID instruction after its leaf has been set, or the
# symbols in which the C runtime keeps CPUID's answer.
_ASKS = re.compile(rb"\x0f\xa2(?:(?<=\x31[\xc0\xc9]..)|(?<=\xb8[\x00-\x1f]\0\0[\x00\x80]..))", re.DOTALL)
_ANSWERS = (b"__cpu_model", b"__intel_cpu_feature")


def compiled_for(files: Iterable[Path]) -> list[str]:
    return ["avx512f"] if any(_needs_avx512(path, path.stat().st_mtime_ns) for path in files) else []


@functools.lru_cache(maxsize=4096)
def _needs_avx512(path: Path, mtime_ns: int) -> bool:
    if not is_elf(path):
        return False
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        matches = sum(1 for _ in itertools.islice(_AVX512.finditer(data), _LEAST_MATCHES))
        return matches == _LEAST_MATCHES and not (_ASKS.search(data) or any(data.find(a) >= 0 for a in _ANSWERS))
