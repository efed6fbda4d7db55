"""Reads the parts that earlier releases stored, in which the first node listed every file at every cut."""

from collections import Counter
from collections.abc import Sequence
from typing import Annotated

import msgspec

from towline.pilot.files.cuts.last_set import Earlier
from towline.pilot.files.cuts.parts import PART_VERSION, Facts
from towline.protocol.base import Digest, Versioned
from towline.protocol.versions import decode_versioned
from towline.store.api import invalid
from towline.store.paged.names import ROOT, SCRATCH, SUBMITTER, TOPS
from towline.store.paged.records import Record, records_of
from towline.store.paged.tree import PagedTree
from towline.store.tree import TREE_VERSION, Directory, Entry, Extent, File, SubmitterPaths, check_paths, check_tree

_NEWEST, _OLDEST = 4, 3  # 3 lacked the top called "submitter", and the fields from `paths` on

_Time = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]


class FormerPart(Versioned):
    fingerprint: bytes  # of the names, sizes and data ranges as this node knew them
    data_bytes: int  # of all files, holes aside
    extents: dict[int, list[Extent]]  # by file id
    entries: list[Entry] = []  # paths start with one of TOPS; files have no extents here
    ids: list[int] = []  # of the entries
    outside: dict[bytes, bytes] = {}
    paths: SubmitterPaths | None = None
    history: list[tuple[_Time, _Time, _Time]] = []  # of the entries: the times of birth, access and change
    read_ns: dict[int, _Time] = {}  # by file id: the access times that reads on this node have set
    earlier: Earlier = msgspec.field(default_factory=Earlier)
    chunk_bytes: dict[Digest, int] = {}  # the sizes of the chunks that `extents` use only in part
    cleared: list[bytes] = []
    outside_ids: dict[bytes, int] = {}
    refused: list[bytes] = []  # paths below caches that the job could not change
    remarks: list[str] = []  # what it had yet to tell the job's owner
    # Ids of files:
    rewritten: list[int] = []
    emptied: list[int] = []
    reserved: list[int] = []
    stand_ins: list[int] = []


def combine(payloads: Sequence[bytes]) -> tuple[FormerPart, PagedTree, Facts, dict[int, Record]]:
    """The first node's part with all extents in its entries, and the same in today's form."""
    parts = [
        decode_versioned("the record of saved files", payload, FormerPart, _NEWEST, oldest=_OLDEST, error=invalid)
        for payload in payloads
    ]
    lead = _checked_lead(parts)
    tree = PagedTree(TREE_VERSION, paths=lead.paths)
    tree.cleared = [path for part in parts for path in part.cleared]
    facts = Facts(PART_VERSION, outside=lead.outside, earlier=lead.earlier, stand_ins=lead.stand_ins)
    facts.outside_ids = {path: file_id for part in parts for path, file_id in part.outside_ids.items()}
    return lead, tree, facts, _records(lead, parts)


def _checked_lead(parts: Sequence[FormerPart]) -> FormerPart:
    lead = next((part for part in parts if part.entries), None)
    if (
        lead is None
        or len(lead.ids) != len(lead.entries)
        or len(lead.history) not in (0, len(lead.entries))
        or any(part.fingerprint != lead.fingerprint for part in parts)
    ):
        raise invalid("invalid saved files: the nodes disagree about the directory")
    if lead.version == _OLDEST:
        lead.ids.append(SUBMITTER)
        lead.entries.append(Directory(TOPS[SUBMITTER]))
    data_bytes, tops = 0, dict[bytes, tuple[int, type]]()
    for file_id, entry in zip(lead.ids, lead.entries, strict=True):
        if b"/" not in entry.path:
            tops[entry.path] = file_id, type(entry)
        if isinstance(entry, File):
            entry.extents = [extent for part in parts for extent in part.extents.get(file_id, ())]
            entry.extents.sort(key=lambda extent: extent.offset)
            data_bytes += sum(extent.length for extent in entry.extents)
    check_tree(lead.entries)
    if lead.paths:
        check_paths(lead.paths)
    tops[TOPS[SCRATCH]] = SCRATCH, Directory  # the job may have removed or replaced it
    if data_bytes != lead.data_bytes or tops != {name: (top, Directory) for top, name in TOPS.items()}:
        raise invalid("invalid saved files: a node's part is missing")
    return lead


def _records(lead: FormerPart, parts: Sequence[FormerPart]) -> dict[int, Record]:
    records = records_of(zip(lead.ids, lead.entries, strict=True), ROOT)
    histories = dict(zip(lead.ids, lead.history, strict=False))
    reads_ns = dict(sorted((read for part in parts for read in part.read_ns.items()), reverse=True))  # each first read
    rewritten, emptied, reserved = set(lead.rewritten), set(lead.emptied), set(lead.reserved)
    used_bytes = Counter[Digest]()
    for record in records.values():
        for piece in record.pieces:
            used_bytes[piece.chunk] += piece.length
    sizes = used_bytes | Counter({chunk: size for part in parts for chunk, size in part.chunk_bytes.items()})
    for file_id, record in records.items():
        if file_id in histories:
            record.btime_ns, record.atime_ns, record.changed_ns = histories[file_id]
        record.atime_ns = reads_ns.get(file_id, record.atime_ns)
        record.is_rewritten, record.was_emptied = file_id in rewritten, file_id in emptied
        record.is_reserved = file_id in reserved
        record.pieces = [msgspec.structs.replace(piece, chunk_bytes=sizes[piece.chunk]) for piece in record.pieces]
    return records
