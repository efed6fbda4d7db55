"""Says whether a file is a log with a certain text, or has one packed inside it."""

import functools
import itertools
import re
from typing import IO

from towline.host.archives import DAMAGE, CannotUnpack, plain_files
from towline.pilot.node.success.words import holds_words

__all__ = ["CannotUnpack", "holds_log_with"]

_READ_BYTES = 1 << 20
_SOURCE_CODE = re.compile(
    r"(site|dist)-packages/|\.((ba|c|tc|k|z)?sh|py|r|jl|pl|pm|rb|m|ncl|awk|[ch](c|pp|xx|90)?|f(\d\d|or|pp)?|inc)$", re.I
)


def holds_log_with(text: str, name: str, file: IO[bytes]) -> bool:
    """A log is any text that is no program. Of a binary file only the first bytes are read."""
    try:
        for member, head, rest in plain_files(name, file):
            is_log = not (b"\0" in head or head.startswith(b"#!") or _SOURCE_CODE.search(member))
            pieces = itertools.chain([head], iter(functools.partial(rest.read, _READ_BYTES), b""))
            if is_log and holds_words(pieces, text):
                return True
    except DAMAGE:
        raise CannotUnpack from None
    return False
