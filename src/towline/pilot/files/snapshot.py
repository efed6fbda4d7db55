"""What a cut stores of the files. Each node stores the bytes that it wrote, and the first one also the listing."""

import asyncio
import os
from collections.abc import Sequence

from towline.pilot.files.model import TOPS, WORK
from towline.protocol.base import Digest
from towline.store.api import Reader, StoreError, Writer
from towline.store.tree import Directory, Entry, Extent, File, HardLink, Symlink, check_tree, get_tree, put_tree
from towline.store.versioned import Versioned, decode_versioned

PART_VERSION = 3
SHOWN_ROOT = "/dev/fd/800"  # ROOT_PATH in native/files/call.h

_WORK = TOPS[WORK] + b"/"
_FIRST_ID = 16


class Part(Versioned):
    """The payload of one node's manifest."""

    fingerprint: bytes  # of the names, sizes and data ranges as this node knew them
    data_bytes: int  # of all files, holes aside
    extents: dict[int, list[Extent]]  # by file id
    entries: list[Entry] = []  # paths start with one of TOPS; files have no extents here
    ids: list[int] = []  # of the entries
    outside: dict[bytes, bytes] = {}  # by path: the fingerprints of what the job has read from elsewhere


Listing = list[tuple[int, Entry]]


def decode_part(payload: bytes) -> Part:
    return decode_versioned(payload, Part, PART_VERSION, name="saved files", it_has="saved files have")


def combine(payloads: Sequence[bytes]) -> Listing:
    parts = [decode_part(payload) for payload in payloads]
    lead = next((part for part in parts if part.entries), None)
    if (
        lead is None
        or len(lead.ids) != len(lead.entries)
        or any(part.fingerprint != lead.fingerprint for part in parts)
    ):
        raise StoreError("invalid saved files: the nodes disagree about the directory", "invalid")
    listing = list(zip(lead.ids, lead.entries, strict=True))
    data_bytes = 0
    for file_id, entry in listing:
        if isinstance(entry, File):
            entry.extents = [extent for part in parts for extent in part.extents.get(file_id, ())]
            entry.extents.sort(key=lambda extent: extent.offset)
            data_bytes += sum(extent.length for extent in entry.extents)
    check_tree(lead.entries)
    tops = {
        entry.path: file_id for file_id, entry in listing if b"/" not in entry.path and isinstance(entry, Directory)
    }
    if data_bytes != lead.data_bytes or tops != {name: top for top, name in TOPS.items()}:
        raise StoreError("invalid saved files: a node's part is missing", "invalid")
    return listing


async def _get_parts(parts: Sequence[Digest], reader: Reader) -> Listing:
    payloads = await asyncio.gather(*(reader.get_manifest(part) for part in parts))
    return await asyncio.to_thread(combine, payloads)


async def get_listing(saved: Sequence[Digest], reader: Reader) -> Listing:
    """`saved` is a tree, then the parts that it was merged from, if it was."""
    if len(saved) > 1:
        return await _get_parts(saved[1:], reader)
    listing: Listing = [(top, Directory(name)) for top, name in TOPS.items()]
    for file_id, entry in enumerate(await get_tree(reader, saved[0]), _FIRST_ID):
        entry.path = _WORK + entry.path
        if isinstance(entry, HardLink):
            entry.target = _WORK + entry.target
        listing.append((file_id, entry))
    return listing


async def get_outside(saved: Sequence[Digest], reader: Reader) -> dict[bytes, bytes]:
    """The first node's part has them."""
    return decode_part(await reader.get_manifest(saved[1])).outside if len(saved) > 1 else {}


async def merge(parts: Sequence[Digest], reader: Reader, writer: Writer) -> Digest:
    """The working directory as one tree, from what every node stored at one cut."""
    entries = [entry for _, entry in await _get_parts(parts, reader) if entry.path.startswith(_WORK)]
    shown_work = os.fsencode(SHOWN_ROOT) + b"/" + _WORK
    for entry in entries:
        entry.path = entry.path.removeprefix(_WORK)
        if isinstance(entry, HardLink):
            entry.target = entry.target.removeprefix(_WORK)
        elif isinstance(entry, Symlink) and (entry.target + b"/").startswith(shown_work):
            # That path means nothing outside the job.
            entry.target = b"../" * entry.path.count(b"/") + entry.target[len(shown_work) :] or b"."
    return await put_tree(writer, entries)
