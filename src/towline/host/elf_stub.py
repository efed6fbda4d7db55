"""Writes a shared library that has no code, and only names other libraries. A node may have no linker."""

import os
import struct
from collections.abc import Sequence

from towline.host.elf import ELF_MAGIC, X86_64

_HEADER, _SEGMENT, _TAG = struct.Struct("<4s3B9xHHIQQQI6H"), struct.Struct("<II6Q"), struct.Struct("<qQ")
_ET_DYN, _PT_LOAD, _PT_DYNAMIC, _PT_GNU_STACK, _READ_AND_WRITE = 3, 1, 2, 0x6474E551, 6
_DT_NEEDED, _DT_HASH, _DT_STRTAB, _DT_SYMTAB, _DT_STRSZ, _DT_SYMENT, _DT_SONAME, _DT_RPATH = 1, 4, 5, 6, 10, 11, 14, 15
_NO_SYMBOLS, _EMPTY_HASH_TABLE = bytes(24), struct.pack("<4I", 1, 1, 0, 0)


def stub_library(needed: Sequence[str], *, rpath: str = "", soname: str = "") -> bytes:
    texts, tags = b"\0", []
    for tag, text in (*((_DT_NEEDED, name) for name in needed), (_DT_RPATH, rpath), (_DT_SONAME, soname)):
        if text:
            tags.append((tag, len(texts)))
            texts += os.fsencode(text) + b"\0"
    symbols_at = _HEADER.size + 3 * _SEGMENT.size
    hash_at = symbols_at + len(_NO_SYMBOLS)
    tags_at = hash_at + len(_EMPTY_HASH_TABLE)
    tags += [(_DT_HASH, hash_at), (_DT_SYMTAB, symbols_at), (_DT_SYMENT, len(_NO_SYMBOLS)), (_DT_STRSZ, len(texts))]
    tags_bytes = (len(tags) + 2) * _TAG.size
    tags += [(_DT_STRTAB, tags_at + tags_bytes), (0, 0)]
    size_bytes = tags_at + tags_bytes + len(texts)
    pieces = (
        _HEADER.pack(
            ELF_MAGIC, 2, 1, 1, _ET_DYN, X86_64, 1, 0, _HEADER.size, 0, 0, _HEADER.size, _SEGMENT.size, 3, 0, 0, 0
        ),
        _SEGMENT.pack(_PT_LOAD, _READ_AND_WRITE, 0, 0, 0, size_bytes, size_bytes, 4096),
        _SEGMENT.pack(_PT_DYNAMIC, _READ_AND_WRITE, tags_at, tags_at, tags_at, tags_bytes, tags_bytes, 8),
        _SEGMENT.pack(_PT_GNU_STACK, _READ_AND_WRITE, 0, 0, 0, 0, 0, 16),
        _NO_SYMBOLS,
        _EMPTY_HASH_TABLE,
        *(_TAG.pack(*tag) for tag in tags),
        texts,
    )
    return b"".join(pieces)
