"""A job that has changed only the mode or the time of an input does not bring it back once it has gone from here.

`chmod` makes no file. `touch` does, and a driver may wait for a flag that it has removed since the submission. So a new
time counts for nothing only in a sweep, as against a purge: the job has listed the folder, and touched other inputs.
"""

import os

from towline.client.fetching.record import Record
from towline.client.fetching.view import Item, Items, View
from towline.store.tree import Directory, File


def _has_only_new_attributes(item: Item, before: Item | None) -> bool:
    if not before or item.inode != before.inode or item.entry == before.entry:
        return False
    if isinstance(item.entry, File) and isinstance(before.entry, File):
        return item.keeps_inputs_bytes and item.entry.size_bytes == before.entry.size_bytes
    return isinstance(item.entry, Directory) and isinstance(before.entry, Directory)


def without_swept(sent: Items, wanted: Items, view: View, record: Record, job: str) -> tuple[Items, Items]:
    alike = {real: item.entry for real, item in wanted.items() if _has_only_new_attributes(item, sent.get(real))}
    touched = {
        real for real, new in alike.items() if isinstance(new, File) and new.mtime_ns != sent[real].entry.mtime_ns
    }

    def is_swept(real: bytes) -> bool:
        return real not in touched or (len(touched) > 1 and view.may_have_listed(os.path.dirname(real)))

    gone = {real for real in alike if record.removed.get(real) != job and is_swept(real) and not os.path.lexists(real)}
    if not gone:
        return sent, wanted
    files = {real for real in gone if isinstance(alike[real], File)}  # a folder is still made for what is new in it
    sent = {real: item for real, item in sent.items() if real not in files}
    return sent, {real: sent[real] if real in gone else item for real, item in wanted.items() if real not in files}
