"""Makes many files of the right size, with no content yet, through native/files/staging.c."""

import ctypes
import struct
from array import array
from collections.abc import Sequence

from towline.pilot.files.replica.disk import checked, library
from towline.pilot.files.replica.file_table import FileTable

# The id, mode and size; the times of access, modification, birth and change; and whether the file has content, may have
# holes, and is nameless.
LAID = struct.Struct("QQqqqqq???29x")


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
