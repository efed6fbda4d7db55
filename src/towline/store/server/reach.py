"""All that a set of roots reaches, kept up to date at the cost of what changes.

Each manifest is counted once for each root that it is and each manifest that names it. Its chunks are counted when it
is first named, and taken off when it no longer is. The counts are only in memory, and are made from `names.py` after a
restart, so no crash, lost message or older disk can leave one too low.

Make one call at a time. A call that fails or is cancelled leaves its work for the next.
"""

import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence

from towline.host.tasks import batches, for_each
from towline.protocol.base import Digest
from towline.protocol.store import Names
from towline.store.api import StoreError
from towline.store.manifest import unpack_digests
from towline.store.server.keys import KeyCounts, Keys, are_among, pack_keys, unpack_keys
from towline.store.server.names import NameTable

_MANIFESTS_AT_ONCE, _BATCHES_AT_ONCE = 32, 4
_MOST_UNSETTLED_BYTES = 8 << 20

Read = Callable[[Sequence[Digest]], Awaitable[Mapping[Digest, Names | StoreError]]]


class CountsLost(Exception):
    """The row of a manifest that has been counted is damaged, so everything must be counted afresh."""


def is_blinding(error: StoreError) -> bool:
    """Whether the manifest may well exist, and name anything: it is out of reach, or a newer release wrote it."""
    return error.code not in ("lost", "invalid")


def _with_ancestors(manifests: Iterable[Digest], parents: Mapping[Digest, list[Digest]]) -> set[Digest]:
    found = set(waiting := list(manifests))
    while waiting:
        waiting += (new := [each for each in parents.get(waiting.pop(), ()) if each not in found])
        found.update(new)
    return found


class Reach:
    def __init__(self, table: NameTable) -> None:
        self._table = table
        self.roots: dict[Digest, None] = {}
        self.keys = KeyCounts()  # of chunks, and of the manifests themselves
        self.uses: dict[Digest, int] = {}  # by manifest
        self._dropped: dict[Digest, None] = {}  # they have no use, but their names are still counted
        # Manifests that may have an unread one below them, with their children. None: it is itself unread.
        self._open: dict[Digest, list[Digest] | None] = {}
        self._unsettled_bytes = 0

    def change(self, added: Iterable[Digest], removed: Iterable[Digest]) -> None:
        """Follow it with `resolve`, and then with `release`."""
        self._use(new := [root for root in dict.fromkeys(added) if root not in self.roots])
        self.roots.update(dict.fromkeys(new))
        self._stop_using(old := [root for root in dict.fromkeys(removed) if root in self.roots])
        for root in old:
            del self.roots[root]

    def _use(self, manifests: list[Digest]) -> None:
        self._open.update(new := dict.fromkeys(each for each in manifests if each not in self.uses))
        self.keys.add(pack_keys(new))
        for manifest in manifests:
            self.uses[manifest] = self.uses.get(manifest, 0) + 1
            self._dropped.pop(manifest, None)

    def _stop_using(self, manifests: list[Digest]) -> None:
        for manifest in manifests:
            self.uses[manifest] -= 1
            if not self.uses[manifest]:
                self._dropped[manifest] = None

    @property
    def unresolved(self) -> list[Digest]:
        """The roots that may reach more than is counted."""
        return [manifest for manifest in self._open if manifest in self.roots]

    async def resolve(self, roots: Sequence[Digest], read: Read) -> dict[Digest, StoreError]:
        """Counts what these unresolved roots reach. Returns those with an unread manifest, and the worst error."""
        errors, parents = dict[Digest, StoreError](), defaultdict[Digest, list[Digest]](list)
        seen = set(level := list(roots))
        while level:
            unread = batches([manifest for manifest in level if self._open[manifest] is None], _MANIFESTS_AT_ONCE)
            await for_each(unread, lambda batch: self._count(batch, read, errors), _BATCHES_AT_ONCE)
            edges = [(parent, child) for parent in level for child in self._open[parent] or () if child in self._open]
            for parent, child in edges:
                parents[child].append(parent)
            seen.update(level := list(dict.fromkeys(child for _, child in edges if child not in seen)))
        gaps: dict[Digest, StoreError] = {}
        for blinds in (False, True):
            if some := [manifest for manifest, error in errors.items() if is_blinding(error) == blinds]:
                gaps |= dict.fromkeys(_with_ancestors(some, parents), errors[some[0]])
        for manifest in seen.difference(gaps):
            del self._open[manifest]
        self._open = dict(self._open)  # or it would keep its largest size
        return {root: gaps[root] for root in roots if root in gaps}

    async def _count(self, manifests: Sequence[Digest], read: Read, errors: dict[Digest, StoreError]) -> None:
        known = await self._table.compute(self._table.load, manifests)
        if unknown := [manifest for manifest in manifests if manifest not in known]:
            answers = (await read(unknown)).items()
            errors.update((manifest, each) for manifest, each in answers if isinstance(each, StoreError))
            await self._table.store(new := {manifest: each for manifest, each in answers if isinstance(each, Names)})
            known |= new
        for manifest, names in known.items():
            self._open[manifest] = children = unpack_digests(names.manifests)
            self._use(children)
            self.keys.add(names.keys)
            self._unsettled_bytes += len(names.keys)
        if self._unsettled_bytes > _MOST_UNSETTLED_BYTES:
            self._unsettled_bytes = 0
            await self._table.compute(self.keys.settle)

    async def release(self) -> list[Digest]:
        """Takes off what only the removed roots reached, and returns those manifests. Raises CountsLost."""
        released: list[Digest] = []
        while level := list(self._dropped):
            for batch in batches(level, _MANIFESTS_AT_ONCE):
                known = await self._table.compute(self._counted_names, batch)
                for manifest in batch:
                    del self.uses[manifest], self._dropped[manifest]
                    self._open.pop(manifest, None)
                self.keys.remove(b"".join([pack_keys(batch), *(names.keys for names in known.values())]))
                self._stop_using(unpack_digests(b"".join(names.manifests for names in known.values())))
            released += level
        return released

    def _counted_names(self, manifests: Sequence[Digest]) -> dict[Digest, Names]:
        counted = [manifest for manifest in manifests if self._open.get(manifest, ()) is not None]
        if len(known := self._table.load(counted)) < len(counted):
            raise CountsLost
        return known

    def roots_reaching(self, keys: Keys) -> set[Digest]:
        """Blocks, and reads every row unless `keys` is empty. They are sorted. Raises CountsLost."""
        parents, naming = defaultdict[Digest, list[Digest]](list), list[Digest]()
        seen = set(waiting := list(self.roots) if len(keys) else [])
        while batch := waiting[-_MANIFESTS_AT_ONCE:]:
            del waiting[-_MANIFESTS_AT_ONCE:]
            naming += itertools.compress(batch, are_among(unpack_keys(pack_keys(batch)), keys))
            for manifest, names in self._counted_names(batch).items():
                naming += [manifest] if are_among(unpack_keys(names.keys), keys).any() else []
                for child in unpack_digests(names.manifests):
                    parents[child].append(manifest)
                    waiting += [] if child in seen else [child]
                    seen.add(child)
        return _with_ancestors(naming, parents).intersection(self.roots)
