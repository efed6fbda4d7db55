"""Writes a shared library that has no code, and only names other libraries. A node may have no linker."""

import os
import struct
from collections.abc import Sequence

from towline.host.elf import DT_VERDEF, ELF_MAGIC, VERSION_DEFINITION, VERSION_NAME, X86_64

_HEADER, _SEGMENT, _TAG = struct.Struct("<4s3B9xHHIQQQI6H"), struct.Struct("<II6Q"), struct.Struct("<qQ")
_ET_DYN, _PT_LOAD, _PT_DYNAMIC, _PT_GNU_STACK, _READ_AND_WRITE = 3, 1, 2, 0x6474E551, 6
_DT_NEEDED, _DT_HASH, _DT_STRTAB, _DT_SYMTAB, _DT_STRSZ, _DT_SYMENT, _DT_SONAME, _DT_RPATH = 1, 4, 5, 6, 10, 11, 14, 15
_DT_VERSYM, _DT_VERDEFNUM = 0x6FFFFFF0, 0x6FFFFFFD
_NO_SYMBOLS, _EMPTY_HASH_TABLE = bytes(24), struct.pack("<4I", 1, 1, 0, 0)


def _elf_hash(name: bytes) -> int:
    value = 0
    for byte in name:
        value = (value << 4) + byte
        value = (value ^ (value >> 24 & 0xF0)) & 0x0FFFFFFF
    return value


def stub_library(needed: Sequence[str], *, rpath: str = "", soname: str = "", versions: Sequence[str] = ()) -> bytes:
    """The loader looks in it for the `versions` that others need of `soname`, and in all libraries for the symbols."""
    texts, tags = b"\0", []
    for tag, text in (*((_DT_NEEDED, name) for name in needed), (_DT_RPATH, rpath), (_DT_SONAME, soname)):
        if text:
            tags.append((tag, len(texts)))
            texts += os.fsencode(text) + b"\0"
    definitions = b""
    for number, name in enumerate(map(os.fsencode, versions), 1):
        to_next = VERSION_DEFINITION.size + VERSION_NAME.size if number < len(versions) else 0
        definitions += VERSION_DEFINITION.pack(1, 0, number, 1, _elf_hash(name), VERSION_DEFINITION.size, to_next)
        definitions += VERSION_NAME.pack(len(texts), 0)
        texts += name + b"\0"
    definitions += bytes(-len(definitions) % 8)
    symbols_at = _HEADER.size + 3 * _SEGMENT.size
    hash_at = symbols_at + len(_NO_SYMBOLS)
    definitions_at = hash_at + len(_EMPTY_HASH_TABLE)
    tags_at = definitions_at + len(definitions)
    if versions:  # the one symbol is all zeros, and so serves as the table of its version too
        tags += [(DT_VERDEF, definitions_at), (_DT_VERDEFNUM, len(versions)), (_DT_VERSYM, symbols_at)]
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
        definitions,
        *(_TAG.pack(*tag) for tag in tags),
        texts,
    )
    return b"".join(pieces)
