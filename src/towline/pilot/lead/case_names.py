"""Tells `./model spinup; ./model main`, which are legs, from `gmx mdrun; gmx energy`, of which the second is a tool.

A word can choose a tool only if the program knows it. A program's file that spells the success text out is taken to
spell its tools' names out too, so a word that it lacks is the name of a case.
"""

import mmap
import re
from pathlib import Path

from towline.host.elf import ELF_MAGIC, segments_of

_NAME = re.compile(r"[A-Za-z][\w/-]*")


def new_names(earlier: str, later: str, program: Path) -> set[str]:
    """Takes two likenesses. Empty unless the later one has nothing new but numbers and plain names."""
    new = {word for word in later.split("\0") if Path(word).name != program.name} - {*earlier.split("\0"), "0"}
    return new if all(map(_NAME.fullmatch, new)) else set()


def are_case_names(names: set[str], program: Path, text: str) -> bool:
    """In a binary only the constants count, since every one has a symbol `main`."""
    spellings = (name.replace("0", r"[\d.]*").replace("-", "_").replace("_", "[-_]?") for name in names)
    known = re.compile("|".join(spellings).encode(), re.IGNORECASE)
    try:
        with program.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            parts = [(0, len(data))]
            if data[:4] == ELF_MAGIC:
                parts = [(each.offset, each.offset + each.size_bytes) for each in segments_of(data)]
            parts = [part for part in parts if data.find(text.encode(), *part) >= 0]
            return bool(parts) and not any(known.search(data, *part) for part in parts)
    except (OSError, ValueError):
        return False
