"""Recognises commands, such as sed or cp, that will never use MPI. They start several times faster without it.

Each exec puts Towline's variables back, so what such a command starts in turn gets all of them again.
"""

import os
import re

from towline.host.elf import GLIBC, Loaded
from towline.protocol.software import RUN_PATH

_BASIC_LIBRARY = re.compile(
    r"lib(selinux|acl|attr|cap|pcre2?(-8)?|tinfow?|readline|gmp|mpfr|sigsegv|z|bz2|lzma|zstd|lz4|gcc_s)\.so[\d.]*"
    r"|libtowline-image\.so"
)
_ONLY_OPEN_THEIR_OWN_MODULES = ("bash", "gawk")
_MPI_PRELOADS = f"{RUN_PATH}/native/abi/"


def is_plain_command(program: Loaded) -> bool:
    linkage = program.linkage
    if linkage.opens_libraries and os.path.basename(program.path) not in _ONLY_OPEN_THEIR_OWN_MODULES:
        return False
    return all(GLIBC.fullmatch(name) or _BASIC_LIBRARY.fullmatch(name) for name in linkage.needed)


def without_mpi(preloads: list[str]) -> list[str]:
    return list(dict.fromkeys(each for each in preloads if not each.startswith(_MPI_PRELOADS)))
