"""What each node stores of the files at a cut, how those parts become one tree, and what an incarnation starts from."""

import asyncio
import stat
from collections.abc import Collection, Sequence

import msgspec

from towline.host.tasks import together
from towline.pilot.files.cuts.last_set import Earlier, copies_of
from towline.pilot.files.cuts.pages import Page
from towline.pilot.files.replica.counted_writes import SavedWrites
from towline.pilot.files.replica.sought import newest_looks
from towline.pilot.files.replica.uses import joined_sights, last_times
from towline.protocol.base import Digest, Versioned
from towline.protocol.versions import decode_versioned
from towline.store.api import Reader, Writer, invalid
from towline.store.looks import joined_looks
from towline.store.paged.names import MOST_INPUTS, WORK_TOP
from towline.store.paged.records import Record
from towline.store.paged.tree import Listing, PagedTree, Pages, flatten
from towline.store.tree import check_paths, put_tree

PART_VERSION = 5  # `former_parts.py` reads 3 and 4
MOST_FLAT_WEIGHT = 10_000  # a smaller output is stored as one manifest, which is quicker to read


class Facts(Versioned):
    """What a restore needs beside the files."""

    # Each node has its own:
    outside_ids: dict[bytes, int] = {}  # by path: the inode numbers that `identities.py` could not work out again
    raw_calls: list[tuple[int, int, bytes]] = []  # see `RawCalls.admitted`
    abandoned_names: list[bytes] = []  # see `SharedMemory.abandon`
    # Only the first node's count:
    outside: dict[bytes, bytes] = {}  # by path: the fingerprints of what the job has read from elsewhere
    earlier: Earlier = msgspec.field(default_factory=Earlier)
    stand_ins: list[int] = []  # as in `Model`
    counted: SavedWrites | None = None  # see `counted_writes.py`
    pipe_slots: dict[int, int] = {}  # see `PipeUsers`


class Part(Versioned):
    """The payload of one node's manifest, which names its pages. The three numbers are sums over `Page`'s."""

    tree: PagedTree
    facts: Facts
    fingerprint: int
    own_ranges: int
    others_ranges: int


async def put_part(writer: Writer, tree: PagedTree, facts: Facts, pages: Collection[Page], *, leads: bool) -> Digest:
    """Lists the pages in `tree`. The first node has stored all of them, and another node its shares."""
    chunks = [extent.chunk for file in facts.earlier.files for extent in file.extents]
    tree = msgspec.structs.replace(tree, directories=[], files=[], shares=[])
    for page in pages:
        if page.stored and (leads or page.has_share):
            (tree.shares if not leads else tree.directories if page.has_directories else tree.files).append(page.stored)
            chunks += page.chunks
    own_ranges, others_ranges = sum(page.own_ranges for page in pages), sum(page.others_ranges for page in pages)
    part = Part(
        PART_VERSION, tree, facts, sum(page.fingerprint for page in pages), own_ranges % 2**64, others_ranges % 2**64
    )
    manifests = [page.manifest for page in (*tree.directories, *tree.files, *tree.shares) if page.manifest]
    return await writer.put_manifest(msgspec.msgpack.encode(part), dict.fromkeys(chunks), manifests)


def decode_part(payload: bytes) -> Part:
    return decode_versioned("the record of saved files", payload, Part, PART_VERSION, error=invalid)


def decode_facts(tree: PagedTree) -> Facts:
    return decode_versioned("the record of saved files", tree.for_restore, Facts, PART_VERSION, error=invalid)


def join(payloads: Sequence[bytes]) -> PagedTree:
    """A restore reads this tree and its pages, and no node's part."""
    parts = [decode_part(payload) for payload in payloads]
    lead = next((part for part in parts if part.tree.directories), None)
    if lead is None or any(part.fingerprint != lead.fingerprint for part in parts):
        raise invalid("invalid saved files: the nodes disagree about the directory")
    if sum(part.own_ranges for part in parts if part is not lead) % 2**64 != lead.others_ranges:
        raise invalid("invalid saved files: a node's part is missing")
    tree, facts = lead.tree, lead.facts
    if tree.paths:
        check_paths(tree.paths)
    tree.shares = [page for part in parts for page in part.tree.shares]
    tree.cleared = sorted({path for part in parts for path in part.tree.cleared})
    tree.sought = newest_looks(part.tree.sought for part in parts)
    tree.looks = joined_looks(part.tree.looks for part in parts)
    tree.reads = last_times(part.tree.reads for part in parts)
    tree.sights = joined_sights(part.tree.sights for part in parts)
    facts.outside_ids = {path: file_id for part in parts for path, file_id in part.facts.outside_ids.items()}
    facts.raw_calls = list({each: None for part in parts for each in part.facts.raw_calls})
    facts.abandoned_names = sorted({path for part in parts for path in part.facts.abandoned_names})
    tree.for_restore = msgspec.msgpack.encode(facts)
    return tree


async def merge(parts: Sequence[Digest], reader: Reader, writer: Writer) -> Digest:
    """The job's files as one tree, from what every node stored at one cut."""
    tree = await asyncio.to_thread(join, await together(map(reader.get_manifest, parts)))
    earlier, weight = decode_facts(tree).earlier, sum(page.weight for page in (*tree.directories, *tree.files))
    if not (earlier.files or (earlier.is_final and weight <= MOST_FLAT_WEIGHT)):
        return await writer.put_manifest(msgspec.msgpack.encode(tree), manifests=parts)
    listing = await asyncio.to_thread((await Pages.read(reader, tree)).listing)
    if earlier.files:
        listing = await _with_earlier_versions(listing, earlier, reader)
    return await put_tree(writer, flatten(tree, listing))


async def _with_earlier_versions(listing: Listing, earlier: Earlier, reader: Reader) -> Listing:
    copies = await copies_of(earlier.files, [entry for _, entry in listing], reader, compare=earlier.is_final)
    inside = [each for each in listing if each[1].path.startswith(WORK_TOP)]
    inside += [(Record(MOST_INPUTS, stat.S_IFREG, ()), copy) for copy in copies]
    return inside + [each for each in listing if not each[1].path.startswith(WORK_TOP)]
