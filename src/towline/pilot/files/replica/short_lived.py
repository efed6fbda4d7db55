"""Frees a file that was made and removed since the log was last read, so that no model or other node hears of it."""

import os
import stat

from towline.host.layouts.files import CREATED, LINKED, REMOVED, RENAMED, TIMED
from towline.pilot.files.replica.disk import is_open_elsewhere
from towline.pilot.files.replica.file_table import FileTable, Record
from towline.pilot.files.replica.model import unlinked_name
from towline.pilot.files.replica.own_changes import modification_record


def without_short_lived(records: list[Record], file_table: FileTable, unlinked_fd: int) -> list[Record]:
    """Replaces the records of such files by ones that only set their directories' times."""
    removed = {record[1] for record in records if record[0] == REMOVED | TIMED}
    if not removed:
        return records
    removed -= {record[1] for record in records if (record[0] & ~TIMED) in (LINKED, RENAMED)}
    freed = {
        file_id
        for kind, file_id, _, mode, _, slot, _, _ in records
        if kind == CREATED | TIMED
        and file_id in removed
        and stat.S_ISREG(mode)
        and _free(file_id, slot, file_table, unlinked_fd)
    }
    last_in = {record[2]: record for record in records if record[0] == REMOVED | TIMED and record[1] in freed}
    return [
        modification_record(record[2], record[4]) if record[1] in freed else record
        for record in records
        if record[1] not in freed or last_in.get(record[2]) is record
    ]


def _free(file_id: int, slot: int, file_table: FileTable, unlinked_fd: int) -> bool:
    """False if the file is still open. A process that is just then opening it gets a whole file with no name."""
    name = unlinked_name(file_id)
    try:
        if is_open_elsewhere(unlinked_fd, name) or file_table.entry(slot).lock.owner:
            return False
    except OSError:
        return False
    # This needs no lock: while the inode exists, no new file can take its place in the table.
    file_table.remove(slot)
    os.unlink(name, dir_fd=unlinked_fd)
    return True
