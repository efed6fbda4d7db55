"""Tells `./model spinup; ./model main`, which are legs, from `gmx mdrun; gmx energy`, of which the second is a tool.

A word can choose a tool only if the program knows it. A program's file that spells the success text out is taken to
spell its tools' names out too, so a word that it lacks is the name of a case. That does not hold for a script which
loads other code, or for a binary with any library but the general ones, which know nothing of a program's tools.
"""

import mmap
import re
import struct
from pathlib import Path

from towline.host.elf import ELF_MAGIC, GLIBC, Linkage, parse_linkage, segments_of

_NAME = re.compile(r"[A-Za-z][\w/-]*")
_LOADS_CODE = re.compile(rb"(?m)(^|[;&])\s*(import|from|use|using|require|include|library|source|\.)[ \t(]")
_GENERAL_LIBRARY = re.compile(
    r"lib(gfortran|gcc_s|gomp|quadmath|atomic|stdc\+\+|c\+\+(abi)?|omp|iomp5|ifcore(mt)?|ifport|imf|intlc|irng|svml"
    r"|mpi(ch)?(fort|cxx|_\w+)?|netcdf(f|_\w+)?|hdf5\w*|(open)?blas|lapack|mkl_\w+|fftw3\w*|z)\.so.*"
)


def new_names(earlier: str, later: str, program: Path) -> set[str]:
    """Takes two likenesses. Empty unless the later one has nothing new but numbers and plain names."""
    new = {word for word in later.split("\0") if Path(word).name != program.name} - {*earlier.split("\0"), "0"}
    return new if all(map(_NAME.fullmatch, new)) else set()


def _has_own_libraries(linkage: Linkage) -> bool:
    are_general = (GLIBC.fullmatch(name) or _GENERAL_LIBRARY.fullmatch(name) for name in linkage.needed)
    return linkage.opens_libraries or not all(are_general)


def are_case_names(names: set[str], program: Path, text: str) -> bool:
    """In a binary the symbols do not count, since every one has a `main`. Its code may hold a word in pieces."""
    spellings = (name.replace("0", r"[\d.]*").replace("-", "_").replace("_", "[-_]?") for name in names)
    known = re.compile("|".join(spellings).encode(), re.IGNORECASE)
    try:
        with program.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            parts = [(0, len(data))]
            if data[:4] == ELF_MAGIC:
                if _has_own_libraries(parse_linkage(data)):
                    return False
                segments = segments_of(data)
                parts = [(each.offset, each.offset + each.size_bytes) for each in segments]
                code = [part for part, each in zip(parts, segments, strict=True) if each.is_code]
                if any(data.find(name[:4].encode(), *part) >= 0 for name in names if len(name) >= 4 for part in code):
                    return False
            elif _LOADS_CODE.search(data):
                return False
            parts = [part for part in parts if data.find(text.encode(), *part) >= 0]
            return bool(parts) and not any(known.search(data, *part) for part in parts)
    except (OSError, ValueError, OverflowError, struct.error):
        return False
