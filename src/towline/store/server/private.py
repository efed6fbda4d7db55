"""Keeps datasets and deliveries out of the places that `host/private_places.py` lists.

Whoever may write above a dataset or a user's folder can put a link in its place, so it is the real path that is judged.
"""

import os
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from towline.host.home import Home
from towline.host.private_places import account_homes, keys_of_account, towlines_data, towlines_homes
from towline.protocol.software import KEYS_PATH
from towline.store.server.site_files import real_root_if_known, shown
from towline.store.tree import is_within


def _real_paths(paths: Iterable[str | Path]) -> dict[bytes, bytes]:
    return {path: real_root_if_known(path) for path in map(os.fsencode, paths)}


@dataclass(frozen=True)
class PrivatePlaces:
    closed: frozenset[bytes]  # real paths
    homes: dict[bytes, bytes]  # the real path of each. An admin may name a folder in one, but no link may lead there

    @classmethod
    def find(cls, home: Home) -> "PrivatePlaces":
        """Blocks."""
        closed = _real_paths([*towlines_data(home), *keys_of_account()])
        homes = _real_paths([Path.home(), *account_homes(), *(each.path for each in towlines_homes(home))])
        return cls(frozenset(filter(None, closed.values())), {path: real for path, real in homes.items() if real})

    def below(self, real: bytes) -> bytes | None:
        """One of them that lies in this folder."""
        return min((each for each in (*self.closed, *self.homes.values()) if is_within(each, real)), default=None)

    def objection(self, real: bytes, listed: Iterable[bytes]) -> str | None:
        """Why no user may use this real path, if so. `listed` are the paths in deployment.toml that lead to it."""
        if closed := next((each for each in self.closed if is_within(real, each)), None):
            return f"leads into {shown(closed)}, which is private"
        if not (home := max((each for each in self.homes.values() if is_within(real, each)), key=len, default=None)):
            return None
        if KEYS_PATH.search(os.fsdecode(real[len(home) :])):
            return "leads to the account's keys"
        names = [home, *(path for path, each in self.homes.items() if each == home)]
        if any(is_within(real, path) or any(is_within(path, name) for name in names) for path in listed):
            return None
        return f"leads through a link into {shown(home)}. If that is meant, give the real path in deployment.toml"
