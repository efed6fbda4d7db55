"""The data of archived jobs, grouped by the sites that hold it.

Collection and repair deal with whole groups, so their regular work does not grow with the archive. A group is divided
into short packed lists, and a change replaces only one of them. So `store/admin.py` soon finds what has changed.
"""

import sys
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from towline.coordinator.state.records import Copies
from towline.protocol.base import Digest
from towline.store.manifest import unpack_digests

_PREFIX_CHARS = 3
_NOWHERE = Copies(sites=[])


@dataclass
class Group:
    sites: list[str]
    is_lost: bool
    count: int = 0
    packed: dict[str, bytes] = field(default_factory=dict)  # by the prefix that the digests share

    def roots(self) -> Iterator[Digest]:
        for packed in list(self.packed.values()):
            yield from unpack_digests(packed)


class ArchivedRoots:
    def __init__(self, copies: Mapping[Digest, Copies]) -> None:
        self._copies = copies
        self._pages: dict[Digest, str | list[str]] = {}  # that name each root. Most are in one page only
        self._groups: dict[tuple[frozenset[str], bool], Group] = {}
        self.others: dict[Digest, Copies] = {}  # the copies of the roots that no archived job has

    def __contains__(self, root: Digest) -> bool:
        return root in self._pages

    def groups(self) -> list[Group]:
        return [group for group in self._groups.values() if group.count]

    def pages_with(self, root: Digest) -> list[str]:
        pages = self._pages.get(root, [])
        return [pages] if isinstance(pages, str) else pages

    def add(self, page: str, roots: Iterable[Digest]) -> None:
        for root in roots:
            if pages := self.pages_with(root):
                pages.append(page)
                self._pages[root] = pages
            else:
                self._pages[sys.intern(root)] = page
                self._join(root, self.others.pop(root, None))

    def remove(self, page: str, roots: Iterable[Digest]) -> None:
        for root in roots:
            (pages := self.pages_with(root)).remove(page)
            if not pages:
                del self._pages[root]
                self._leave(root, copies := self._copies.get(root))
                if copies:
                    self.others[root] = copies

    def note_copies(self, root: Digest, before: Copies | None) -> None:
        copies = self._copies.get(root)
        if root in self._pages:
            self._leave(root, before)
            self._join(root, copies)
        elif copies:
            self.others[root] = copies
        else:
            self.others.pop(root, None)

    def _group(self, copies: Copies) -> Group:
        if (key := (frozenset(copies.sites), copies.lost)) not in self._groups:
            self._groups[key] = Group(sorted(copies.sites), copies.lost)
        return self._groups[key]

    def _join(self, root: Digest, copies: Copies | None) -> None:
        group, prefix = self._group(copies or _NOWHERE), root[:_PREFIX_CHARS]
        group.packed[prefix] = group.packed.get(prefix, b"") + bytes.fromhex(root)
        group.count += 1

    def _leave(self, root: Digest, copies: Copies | None) -> None:
        group, prefix = self._group(copies or _NOWHERE), root[:_PREFIX_CHARS]
        (roots := unpack_digests(group.packed.pop(prefix))).remove(root)
        if roots:
            group.packed[prefix] = bytes.fromhex("".join(roots))
        group.count -= 1
