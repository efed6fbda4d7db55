"""The structures and constants that Python shares with the C. The modules here are generated from native/.

A restored process keeps the C of its release, so what one may have seen of them must never move or change its value.
"""

import ctypes
import struct
from typing import Any


def packer(structure: type[ctypes.Structure], fields: str, *, whole: bool = True) -> struct.Struct:
    """Packs these fields, which come in the structure's order, and skips the others. `a.b` is a field of the field `a`.

    It is quicker than ctypes. Unless `whole`, it ends with the last of the fields.
    """
    text, end = "<", 0
    for path in fields.split():
        ctype: Any = structure
        at = 0
        for name in path.split("."):
            at, ctype = at + getattr(ctype, name).offset, dict(ctype._fields_)[name]
        if at < end:
            raise ValueError(f"{path} comes earlier in {structure.__name__}")
        text, end = f"{text}{at - end}x{_code(ctype)}", at + ctypes.sizeof(ctype)
    return struct.Struct(f"{text}{ctypes.sizeof(structure) - end}x" if whole else text)


def _code(ctype: Any) -> str:
    if issubclass(ctype, ctypes.Array):
        return f"{ctype._length_}{'s' if ctype._type_ is ctypes.c_uint8 else _code(ctype._type_)}"
    return str(ctype._type_).replace("l", "q").replace("L", "Q")  # `struct` gives a long only four bytes
