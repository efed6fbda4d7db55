"""Finds the Makefiles among the inputs of a job that runs `make`."""

import contextlib
import os
import re
from pathlib import Path

from towline.batch.makefiles import INCLUDE, MAKE
from towline.programs.shell_text import read_script
from towline.programs.text_inputs import small_files

_USUAL_NAME = re.compile(r"(GNUm|[Mm])akefile.*|.*\.mk")
_NAMED = re.compile(r"""\s(?:-f *|--(?:make)?file[= ])["']?([\w./+-]+)""")
_MOST_FILES = 50


def makefiles_in(directory: Path) -> list[Path]:
    """Those with the usual names, the nearest to the top first."""
    return [Path(path) for path in small_files(directory) if _USUAL_NAME.fullmatch(os.path.basename(path))]


def read_makefiles(usual: list[Path], directory: Path, callers: str) -> dict[Path, str]:
    """With those that `callers` name, and those that any of them includes."""
    lines = (line for line in callers.split("\n") if MAKE.search(line))
    waiting, texts = [*(directory / name for line in lines for name in _NAMED.findall(line)), *usual], dict[Path, str]()
    while waiting and len(texts) < _MOST_FILES:
        if (path := Path(os.path.normpath(waiting.pop(0)))) not in texts and os.path.isfile(path):
            with contextlib.suppress(OSError):
                texts[path] = read_script(path)
                waiting[:0] = [path.parent / name for names in INCLUDE.findall(texts[path]) for name in names.split()]
    return texts
