"""What one node tells all the others about the files. A file is named by an id that lasts as long as it does.

`time_ns` is when a change was made. It is later than that of every change to the same file that its node knew of.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec

from towline.pilot.files.replica.rows import Rows, bytes_in, each_of
from towline.pilot.files.replica.spans import Spans, V


class _Change(msgspec.Struct, array_like=True, tag=True, gc=False):
    id: int


class Created(_Change):
    parent: int
    name: bytes
    mode: int  # with the file's type
    time_ns: int
    target: bytes = b""  # of a symbolic link
    is_afresh: bool = False  # with O_TRUNC or O_EXCL


class Linked(_Change):
    parent: int
    name: bytes
    time_ns: int


class Removed(_Change):
    parent: int
    name: bytes
    time_ns: int


class Renamed(_Change):
    parent: int
    name: bytes
    new_parent: int
    new_name: bytes
    time_ns: int


class Wrote(_Change):
    """The sender holds these bytes. An empty range only makes the file at least `end` long."""

    start: int
    end: int
    time_ns: int
    data: bytes = b""  # all of them or none: a small file costs less to send along than to fetch
    appended: bool = False  # with O_APPEND
    by_model: bool = False  # by a process that has called MPI_Init
    rows: Rows = b""  # if any, only these parts of the range. They are not appended, and have no `data`

    def ranges(self) -> Iterable[tuple[int, int]]:
        return each_of(self.rows) if self.rows else [(self.start, self.end)]

    @property
    def size_bytes(self) -> int:
        return bytes_in(self.rows) if self.rows else self.end - self.start

    def set_in(self, spans: Spans[V], value: V) -> None:
        spans.set_rows(self.rows, value) if self.rows else spans.set(self.start, self.end, value)

    def clear_in(self, spans: Spans[V]) -> None:
        spans.clear_rows(self.rows) if self.rows else spans.clear(self.start, self.end)


class Resized(_Change):
    size: int
    time_ns: int


class Touched(_Change):
    """None: left as it is."""

    time_ns: int
    permissions: int | None
    atime_ns: int | None
    mtime_ns: int | None


class Claimed(_Change):
    """The sender may now write to the file without saying so, until it has Released."""


class Recalled(_Change):
    """The sender needs the file: whoever has claimed it must release, and nobody may claim it again."""

    is_mapped: bool = False


class Released(_Change):
    """Ends all of the sender's claims. `id` is the file that was recalled."""


class Holds(_Change):
    """The sender's processes may now change the file through a mapping, until it has LetGo."""


class LetGo(_Change):
    """All that they stored has been sent."""


class AskedHolder(_Change):
    """The holder is to send what was stored in this range, or to let go if it can."""

    holder: int
    question: int
    start: int
    end: int


class ToldByHolder(_Change):
    asker: int
    question: int


class Dropped(_Change):
    """No process on any node has this unlinked file open. It travels as `Batch.dropped`."""


class CountAnew(_Change):
    """Nothing that has been written so far shows the job's success. `id` is 0."""


class ShortOfRoom(_Change):
    """The sender waits until the unlinked files are dropped. `id` is 0."""


class SoughtInMemory(_Change):
    """Asks whether a rank owns this name in /dev/shm. The path of /dev/shm itself asks for all names. `id` is 0."""

    path: bytes
    question: int = 0


class SoughtInCell(_Change):
    """Asks whether the node has something that a process has missed. See `cell_search.py`. `id` is 0."""

    what: Literal["process", "group", "listener", "socket"]
    cell: int | None  # its first slot. None stands for any
    rank: int  # that asks
    number: int  # the id of a process or group, or a port
    name: bytes  # of a Unix socket
    question: int = 0


class Found(_Change):
    """The answer of a node that has what was sought. `id` is 0."""

    asker: int
    question: int
    sizes_bytes: dict[bytes, int]  # by name


class ChangesDisk(_Change):
    """A process on the sender is about to change this path below TOWLINE_WRITABLE. `id` is 0."""

    path: bytes
    disk: str  # see `own_disks.py`


class Echo(_Change):
    """Changes nothing. Its sender only waits until all nodes have applied it. `id` is 0."""


class Wanted(_Change):
    """Each node is to send what it has written to the files that it has claimed. `id` is 0."""


class ProgramNews(_Change):
    """About whether this file is being run."""

    news: int  # see `running.py`


class ReadOutside(_Change):
    """A process on the sender has opened this file, which is not the job's. `id` is 0."""

    path: bytes
    fingerprint: bytes


class OpensPipe(_Change):
    """A process on the sender, in this slot, is about to open the named pipe."""

    slot: int


class Stuck(_Change):
    """A process on the sender still waits for an fcntl lock on this file. A lock is (file, start, end, exclusive)."""

    process: int
    wait: int  # tells this wait from the process's others
    wanted: tuple[int, int, int, bool]
    held: list[tuple[int, int, int, bool]]


NameChange = Created | Linked | Removed | Renamed
ContentChange = Wrote | Resized | Touched
_AboutOutside = ReadOutside | SoughtInMemory | SoughtInCell | Found | ChangesDisk | Echo | ProgramNews | OpensPipe
AboutHolding = Holds | LetGo | AskedHolder | ToldByHolder
_AboutClaims = Claimed | Recalled | Released | Wanted | AboutHolding
Change = NameChange | ContentChange | _AboutClaims | Dropped | CountAnew | ShortOfRoom | Stuck | _AboutOutside

encode_changes = msgspec.msgpack.Encoder().encode
decode_changes = msgspec.msgpack.Decoder(list[Change]).decode
