"""Recognises programs whose use of files the shim will not see."""

import struct

_HEAD_BYTES = 8192
_ELF_64 = b"\x7fELF\x02"
_PT_INTERP = 3
_GO_NOTE = b"\x04\0\0\0Go\0\0"  # the type and the owner of a Go build id


def reads_by_itself(program: bytes) -> bool:
    """True for a statically linked program, one for another architecture, and one written in Go."""
    try:
        with open(program, "rb") as file:
            head = file.read(_HEAD_BYTES)
    except OSError:
        return False
    if not head.startswith(_ELF_64):
        return head.startswith(_ELF_64[:4])
    try:
        table, size, count = struct.unpack_from("<32xQ14xHH", head)
        dynamic = any(struct.unpack_from("<I", head, table + i * size)[0] == _PT_INTERP for i in range(count))
    except (struct.error, OverflowError):
        return True
    return not dynamic or _GO_NOTE in head
