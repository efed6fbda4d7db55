"""Turns the records that this node's processes have logged into changes."""

import time
from collections.abc import Container, Iterable, MutableMapping

from towline.host.layouts import packer
from towline.host.layouts.files import (
    AFRESH,
    APPENDED,
    CREATED,
    LINKED,
    NOT_FOUND,
    REMOVED,
    RENAMED,
    RESIZED,
    TIMED,
    TOUCHED,
    UNCHANGED,
    WROTE,
    NewTimes,
)
from towline.pilot.files.replica.changes import (
    ContentChange,
    Created,
    Linked,
    NameChange,
    Removed,
    Renamed,
    Resized,
    Touched,
    Wrote,
)
from towline.pilot.files.replica.file_table import Record
from towline.pilot.files.replica.rows import rows_of

_NEW_TIMES = packer(NewTimes, "atime_ns mtime_ns")
_MOST_ROWS = 1024  # in one change, which then takes 16 KiB


def modification_record(file_id: int, time_ns: int) -> Record:
    """As if a process had set the file's mtime to the present."""
    return TOUCHED | TIMED, file_id, UNCHANGED, 0, time_ns, 0, b"", _NEW_TIMES.pack(UNCHANGED, time_ns)


def changes_from(
    records: Iterable[Record], slots: MutableMapping[int, int], mapped: Container[int], appending: Container[int]
) -> tuple[list[NameChange | ContentChange], bool]:
    """A run of writes becomes one change. Notes each new file's slot.

    Other nodes read the `mapped` files with no call, so there a small write is not joined, and none overtakes another.
    Elsewhere, writes that do not continue each other become the rows of one change, unless they may be appends.

    Also says whether any record is from the first release's library, which keeps no times but a file's mtime.
    """
    changes: list[NameChange | ContentChange] = []
    last_write: dict[int, Wrote] = {}
    edges_of: dict[int, list[int]] = {}  # by file: the starts and ends of its last write's rows
    with_rows: list[tuple[Wrote, list[int]]] = []
    any_untimed = False
    for marked_kind, file_id, a, b, time_ns, slot, first, second in records:
        kind = marked_kind & ~TIMED
        if kind == marked_kind:
            any_untimed = True
            if kind in (LINKED, REMOVED, RENAMED):
                time_ns = time.time_ns()
        if kind in (WROTE, APPENDED):
            write = last_write.get(file_id)
            if write and file_id in mapped and (second or write.data or write is not changes[-1]):
                write = None
            by_model = bool(first)
            is_row = kind == WROTE and a < b and not second
            if write and (edges := edges_of.get(file_id)):
                if is_row and write.by_model == by_model and len(edges) < 2 * _MOST_ROWS:
                    if edges[-1] == a:
                        edges[-1] = b
                    else:
                        edges += a, b
                    write.time_ns = time_ns
                    continue
                write = None
            if write and write.end == a and write.by_model == by_model:
                write.end, write.time_ns = b, time_ns
                write.data = write.data + second if write.data and second else b""
                write.appended &= kind == APPENDED
            elif (
                is_row
                and write
                and _may_get_rows(write, by_model)
                and file_id not in mapped
                and file_id not in appending
            ):
                edges_of[file_id], write.time_ns = [write.start, write.end, a, b], time_ns
                with_rows.append((write, edges_of[file_id]))
            else:
                edges_of.pop(file_id, None)
                last_write[file_id] = Wrote(file_id, a, b, time_ns, second, kind == APPENDED, by_model)
                changes.append(last_write[file_id])
        elif kind == CREATED:
            slots[file_id] = slot
            changes.append(Created(file_id, a, first, b & ~AFRESH, time_ns, second, bool(b & AFRESH)))
        elif kind == RENAMED:
            changes.append(Renamed(file_id, a, first, b, second, time_ns))
        elif kind in (LINKED, REMOVED):
            changes.append((Linked if kind == LINKED else Removed)(file_id, a, first, time_ns))
        elif kind < NOT_FOUND:
            last_write.pop(file_id, None)
            if kind == RESIZED:
                changes.append(Resized(file_id, a, time_ns))
            elif kind == marked_kind:
                changes.append(Touched(file_id, 0, a, None, time_ns))
            else:
                values = [None if value == UNCHANGED else value for value in (a, *_NEW_TIMES.unpack(second))]
                changes.append(Touched(file_id, time_ns, *values))
    for write, edges in with_rows:
        write.start, write.end, write.rows = min(edges), max(edges), rows_of(edges)
    return changes, any_untimed


def _may_get_rows(write: Wrote, by_model: bool) -> bool:
    return write.start < write.end and write.by_model == by_model and not (write.data or write.appended)
