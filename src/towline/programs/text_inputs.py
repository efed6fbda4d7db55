"""The small text files of an input directory. Namelists and the like name paths and variables that no code does."""

import contextlib
import os
import re
import stat
from collections import deque
from collections.abc import Iterator
from pathlib import Path

MOST_BYTES_IN_ONE, MOST_BYTES, MOST_FILES, MOST_NAMES = 1 << 20, 32 << 20, 2_000, 20_000
_FIRST_BYTES = 1024
_FOR_PEOPLE = re.compile(r"(\.|README|CHANGELOG|CONTRIBUTING|LICEN[CS]E).*|.*\.(md|rst|html)")
_NOT_INPUTS = re.compile(r"\..*|site-packages|node_modules|__pycache__")
_KEY_BYTES = range(80, 32 << 10)
_PRIVATE_KEY = re.compile(
    rb"-----BEGIN [A-Z0-9 ]*PRIVATE KEY( BLOCK)?-----(\s|\\n)+([\w-]+: |[A-Za-z0-9+/]{40})|\APuTTY-User-Key-File-"
)
_OF_A_PYTHON = re.compile(r"/(site-packages|lib/python3[\d.]*)/")  # packages come with keys for their own tests


def holds_private_key(path: str) -> bool:
    """By its content, since models' inputs are called *.key too."""
    with contextlib.suppress(OSError):
        status = os.lstat(path)
        if stat.S_ISREG(status.st_mode) and status.st_size in _KEY_BYTES and not _OF_A_PYTHON.search(path):
            return bool(_PRIVATE_KEY.search(Path(path).read_bytes()))
    return False


def text_inputs(directory: Path) -> Iterator[tuple[Path, bytes]]:
    """Each file with its content, the nearest to the top first, as far as the limits reach."""
    room_bytes = MOST_BYTES
    for _, path in zip(range(MOST_FILES), small_files(directory), strict=False):
        try:
            with open(path, "rb") as file:
                start = file.read(_FIRST_BYTES)
                text = b"" if b"\0" in start else start + file.read(MOST_BYTES_IN_ONE)
        except OSError:  # the upload reports it
            continue
        if text:
            yield Path(path), text
        if (room_bytes := room_bytes - len(text)) < 0:
            return


def small_files(directory: Path) -> Iterator[str]:
    waiting, names = deque([str(directory)]), 0
    while waiting and names < MOST_NAMES:
        sizes = []
        with contextlib.suppress(OSError):
            for entry in sorted(os.scandir(waiting.popleft()), key=lambda entry: entry.name):
                names += 1
                if entry.is_dir(follow_symlinks=False):
                    waiting += [] if _NOT_INPUTS.fullmatch(entry.name) else [entry.path]
                elif names < MOST_NAMES and entry.is_file() and not _FOR_PEOPLE.fullmatch(entry.name):
                    sizes.append((entry.stat().st_size, entry.path))
        yield from (path for size_bytes, path in sorted(sizes) if size_bytes <= MOST_BYTES_IN_ONE)
