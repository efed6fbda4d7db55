"""A lone coordinator's copy of its records on a store server, to which they are opaque, and its mark at an agent."""

import msgspec

from towline.protocol.base import Message, Record


class MirrorMark(Record):
    term: int = 0
    revision: int = 0


class ReadMirror(Message):
    """-> MirrorPage, with the records whose keys follow `after`. With None, only the mark."""

    after: str | None = None


class MirrorPage(Record):
    mark: MirrorMark
    records: dict[str, bytes] = {}  # in the order of their keys; empty at the end
    records_id: str = ""  # of the records that the server's data belongs to, if it has been told
    had_other_authority: bool = False  # when those records were last served
    replicas_term: int = 0  # the term in which they were last served, if that was by replicated coordinators


class UpdateMirror(Message):
    """-> bool. Applies all that has changed since revision `base`. False: the mirror lacks that, and needs a refill."""

    mark: MirrorMark
    base: int
    changes: dict[str, bytes | None]
    only_at: MirrorMark | None = None  # the changes were worked out from what the mirror held at this mark


class RefillMirror(Message):
    """-> None. Page `index` of all records. The last page replaces the old ones, in one step."""

    mark: MirrorMark
    index: int
    last: bool
    records: dict[str, bytes]
    total_bytes: int = 0  # of all pages. If it is given, the refill is refused as `full` unless there is room to spare


MirrorRequest = ReadMirror | UpdateMirror | RefillMirror

MIRROR_PAGE_BYTES = 8 << 20


class AgentMark(msgspec.Struct, frozen=True, kw_only=True):
    """How far a lone coordinator's records have got, as an agent remembers it. See `coordinator/control/quorum.py`."""

    term: int = 0  # the highest that has begun
    proven: tuple[int, int] = (0, 0)  # the term and revision of the newest commit that may have been promised


class RaiseMark(Message):
    """To any agent, acting or not. -> AgentMark: what it holds once each field is durably at least this high."""

    mark: AgentMark = AgentMark()
