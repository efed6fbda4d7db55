"""Reads the end of a stream for a person: its last line, and whether it adds to what another rank has said."""

import re

from towline.pilot.node.verdict import TERMINAL_CODE
from towline.protocol.progress import MAX_LINE_CHARS

_NUMBER = re.compile(r"\s*(0x[0-9a-f]+|\d+)")


def last_line_of(data: bytes) -> str:
    """A line that is not finished counts, as does each state of a progress bar. Fortran's padding is left out."""
    lines = TERMINAL_CODE.sub("", data.decode(errors="replace")).strip().splitlines()
    return " ".join(lines[-1].split())[:MAX_LINE_CHARS] if lines else ""


def says_more(text: str, known: str) -> bool:
    """Lines that differ only in their numbers, such as ranks and addresses, say the same."""
    return not _shapes(text) <= _shapes(known) | {""}


def _shapes(text: str) -> set[str]:
    return {_NUMBER.sub("0", line).strip() for line in TERMINAL_CODE.sub("", text).splitlines()}
