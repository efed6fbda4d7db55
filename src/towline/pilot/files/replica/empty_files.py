"""Makes many files of the right size, with no content yet, through native/files/staging.c."""

import ctypes
from array import array
from collections.abc import Sequence

from towline.host.layouts import packer
from towline.host.layouts.files import Laid
from towline.pilot.files.replica.disk import checked, library
from towline.pilot.files.replica.file_table import FileTable

# The id, mode and size; the times of access, modification, birth and change; and whether the file has content, may have
# holes, and is nameless.
LAID_FIELDS = "id mode size atime_ns mtime_ns btime_ns ctime_ns has_content may_have_holes nameless"
LAID = packer(Laid, LAID_FIELDS)


class EmptyFiles:
    def __init__(self, files: Sequence[bytes], paths: Sequence[bytes]) -> None:
        """Each of `files` is packed by `LAID`."""
        self._files, self._count = ctypes.create_string_buffer(b"".join(files)), len(files)
        self._paths = b"\0".join(paths)

    def make(self, at: int, unread_ns: int) -> None:
        """Other threads run meanwhile."""
        checked(library(ctypes.CDLL).make_laid_files(at, self._files, self._count, self._paths, unread_ns))

    def enter(self, table: FileTable) -> "array[int]":
        """Returns their slots. Needs the lock on names, if any process runs."""
        slots, enter = array("i", [0]) * self._count, library(ctypes.PyDLL).enter_laid_files
        enter(*table.addresses(self._count), self._files, self._count, table.stamp(), slots.buffer_info()[0])
        return slots
