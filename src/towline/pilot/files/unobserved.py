"""Recognises programs whose use of files the shim will not see."""

import os
import struct

_HEAD_BYTES, _NAMES_BYTES = 8192, 4096
_ELF_64 = b"\x7fELF\x02"
_PT_INTERP = 3
_GO_SECTIONS = (b".go.buildinfo\0", b".gopclntab\0")  # Debian's builds have no Go build id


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
