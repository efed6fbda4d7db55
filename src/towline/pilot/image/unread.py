"""The bytes that wait in a rank's pipes and sockets. There may be gigabytes, so only a few stay in its image.

The others go into one file, which is stored in chunks as any other is. Blocking, so for threads.
"""

import os
from collections.abc import Callable
from typing import BinaryIO, TypeVar

from msgspec.structs import replace

from towline.pilot.image.records import CannotRestore, HoldsBytes

_MOST_IN_IMAGE_BYTES = 64 << 10
_Holder = TypeVar("_Holder", bound=HoldsBytes)


class Unread:
    """Those of one rank at a cut."""

    def __init__(self, new_file: Callable[[], BinaryIO]) -> None:
        self.file: BinaryIO | None = None
        self._new_file, self._in_image_bytes = new_file, 0

    def put_away(self, holder: _Holder) -> _Holder:
        for name in holder.BYTES:
            if self._in_image_bytes + len(data := getattr(holder, name)) <= _MOST_IN_IMAGE_BYTES:
                self._in_image_bytes += len(data)
                continue
            self.file = self.file or self._new_file()
            holder.elsewhere = holder.elsewhere | {name: (self.file.tell(), len(data))}
            self.file.write(data)
            self.file.flush()
            setattr(holder, name, b"")
        return holder


def with_bytes(holder: _Holder, file: BinaryIO | None) -> _Holder:
    """A copy that has them again. `file` is the rank's."""
    found = {}
    for name, (offset, size_bytes) in holder.elsewhere.items():
        found[name] = os.pread(file.fileno(), size_bytes, offset) if file else b""
        if name not in holder.BYTES or len(found[name]) != size_bytes:
            raise CannotRestore("the checkpoint lacks the bytes that waited in a pipe or socket")
    return replace(holder, **found) if found else holder
