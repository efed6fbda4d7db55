"""One kind of stored record, as a dict that remembers what has changed since the last commit."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

import msgspec

T = TypeVar("T")


class Table(dict[str, T], Generic[T]):
    """Read it as a dict. Change it only through `put` and `drop`; `put` a row again after changing it in place."""

    def __init__(self, name: str, shape: type[T]) -> None:
        super().__init__()
        self.name = name
        self.decode: Callable[[bytes], T] = msgspec.msgpack.Decoder(shape).decode
        self.encode: Callable[[T], bytes] = msgspec.msgpack.Encoder().encode
        self.changed: dict[str, None] = {}  # a set with a repeatable order
        self.on_change: Callable[[str, T | None], None] | None = None  # is given the key, and the row that it had

    def put(self, key: str, row: T) -> None:
        self.absorb(key, row)
        self.changed[key] = None

    def drop(self, key: str) -> None:
        if self.at_hand(key) is not None:
            self.absorb(key, None)
            self.changed[key] = None

    def absorb(self, key: str, row: T | None) -> None:
        """Takes in a row as it is stored."""
        before = self.at_hand(key)
        if row is None:
            self.pop(key, None)
        else:
            self[key] = row
        if self.on_change:
            self.on_change(key, before)

    def at_hand(self, key: str) -> T | None:
        """Never reads the archive."""
        return dict.get(self, key)

    def sort(self) -> None:
        """Shorter keys come first, which puts numbers in their order."""
        rows = {key: self[key] for key in sorted(sorted(self), key=len)}
        self.clear()
        self.update(rows)


class TableWithArchive(Table[T]):
    """A look-up also finds the rows of archived jobs, each time as a new object. Iterating and `len` leave them out."""

    def __init__(
        self,
        name: str,
        shape: type[T],
        is_archived: Callable[[str], bool],
        read: Callable[[str], T],
        bring_back: Callable[[str], None],
    ) -> None:
        super().__init__(name, shape)
        self._is_archived, self._read, self._bring_back = is_archived, read, bring_back

    def __missing__(self, key: str) -> T:
        if not self._is_archived(key):
            raise KeyError(key)
        return self._read(key)

    def __contains__(self, key: Any) -> bool:
        return dict.__contains__(self, key) or self._is_archived(key)

    def get(self, key: str) -> T | None:  # type: ignore[override]
        return self[key] if key in self else None

    def put(self, key: str, row: T) -> None:
        if self.at_hand(key) is None:
            self._bring_back(job_of(key))
        super().put(key, row)


def job_of(key: str) -> str:
    return key.partition("/")[0]
