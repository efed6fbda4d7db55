"""Recognises programs whose use of files the shim will not see."""

import contextlib
import os
import struct

_HEAD_BYTES, _NAMES_BYTES = 8192, 4096
_ELF_64 = b"\x7fELF\x02"
_PT_INTERP = 3
_GO_SECTIONS = (b".go.buildinfo\0", b".gopclntab\0")  # Debian's builds have no Go build id


def _head(program: bytes) -> bytes:
    try:
        fd = os.open(program, os.O_RDONLY | os.O_NONBLOCK)
    except OSError:
        return b""
    try:
        return os.pread(fd, _HEAD_BYTES, 0)
    except OSError:
        return b""
    finally:
        os.close(fd)


def is_code(path: bytes) -> bool:
    return _head(path).startswith(_ELF_64)


def interpreter_of(program: bytes) -> bytes | None:
    """The other file that the kernel reads to start a program: what its `#!` line names, or its dynamic loader."""
    head = _head(program)
    if head.startswith(b"#!"):
        return next(iter(head[2:].partition(b"\n")[0].partition(b"\0")[0].split()), None)
    if head.startswith(_ELF_64):
        with contextlib.suppress(struct.error, OverflowError):
            segments, segment_bytes, count = struct.unpack_from("<32xQ14xHH", head)
            for at in range(count):
                kind, offset = struct.unpack_from("<I4xQ", head, segments + at * segment_bytes)
                if kind == _PT_INTERP:
                    return head[offset:].partition(b"\0")[0] or None
    return None


def reads_by_itself(program: bytes) -> bool:
    """True for a statically linked program, one for another architecture, and one written in Go."""
    try:
        with open(program, "rb") as file:
            head = file.read(_HEAD_BYTES)
            if not head.startswith(_ELF_64):
                return head.startswith(_ELF_64[:4])
            segments, sections, segment_bytes, count, section_bytes, names = struct.unpack_from("<32xQQ6xHHH2xH", head)
            kinds = [struct.unpack_from("<I", head, segments + i * segment_bytes)[0] for i in range(count)]
            (names_at,) = struct.unpack("<24xQ", os.pread(file.fileno(), 32, sections + names * section_bytes))
            section_names = os.pread(file.fileno(), _NAMES_BYTES, names_at)
    except OSError:
        return False
    except (struct.error, OverflowError):
        return True
    return _PT_INTERP not in kinds or any(name in section_names for name in _GO_SECTIONS)
