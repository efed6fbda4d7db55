"""Turns an inode of this node's model into a record, and back."""

from typing import TypeVar

from towline.host.layouts.files import MAX_NODES
from towline.pilot.files.replica.model import AtNode, Fresh, InChunk, Inode, Source
from towline.pilot.files.replica.spans import Spans
from towline.store.paged.records import NO_WRITER, Piece, Record

_R = TypeVar("_R", bound=Record)


class InodeRecords:
    def __init__(self, epoch: int, node: int) -> None:
        self._first_writer = epoch * MAX_NODES
        self.writer = self._first_writer + node  # what stands for this node in a `Piece`

    def record_of(self, inode: Inode, kind: type[_R]) -> _R:
        """What this node has yet to store is a piece of its own with no chunk."""
        return kind(
            inode.id,
            inode.mode,
            inode.links,
            inode.mtime_ns,
            inode.btime_ns,
            inode.atime_ns,
            inode.changed_ns,
            inode.size,
            [self._piece_of(*span) for span in inode.sources.within()],
            inode.is_rewritten,
            inode.was_emptied,
            inode.is_reserved,
            inode.target,
            counted=inode.counted.within() if inode.counted else None,
        )

    def inode_of(self, record: Record) -> Inode:
        times = (record.btime_ns, record.read_ns or record.atime_ns, record.mtime_ns, record.changed_ns)
        inode = Inode(record.id, record.mode, *times, record.target, record.size, record.links)
        inode.is_rewritten, inode.was_emptied = record.is_rewritten, record.was_emptied
        inode.is_reserved, inode.may_have_holes = record.is_reserved, has_holes(record)
        for piece in record.pieces:
            inode.sources.set(piece.offset, piece.offset + piece.length, self.source_of(piece))
        if record.counted:
            inode.counted = Spans.of(record.counted)
        return inode

    def _piece_of(self, start: int, end: int, source: Source) -> Piece:
        if isinstance(source, AtNode):
            return Piece(start, end - start, "", writer=self._first_writer + source.node)
        if isinstance(source, Fresh):
            return Piece(start, end - start, "", writer=self.writer, cuts=source.cuts)
        writer = self.writer if source.written_here else NO_WRITER
        return Piece(start, end - start, source.chunk, start - source.origin, source.chunk_bytes, writer, source.cuts)

    def source_of(self, piece: Piece) -> Source:
        is_own = piece.writer == self.writer
        if piece.chunk:
            return InChunk(piece.chunk, piece.offset - piece.chunk_offset, is_own, piece.cuts, piece.chunk_bytes)
        return Fresh(piece.cuts) if is_own else AtNode(piece.writer - self._first_writer)


def has_holes(record: Record) -> bool:
    return record.size > 0 and sum(piece.length for piece in record.pieces) < record.size
