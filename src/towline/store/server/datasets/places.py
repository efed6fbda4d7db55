"""Where the datasets lie. A server follows changes to `[datasets]` in its deployment.toml without a restart."""

import contextlib
import os

from towline.host.home import Home
from towline.protocol.base import Refusal
from towline.protocol.software import KEYS_PATH
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.server import site_files
from towline.store.server.private import PrivatePlaces
from towline.store.server.site_calls import Place
from towline.store.server.site_files import closing, shown


def place_of(fleet: Fleet, name: str) -> Place:
    site, timing = fleet.network.identity.site, fleet.network.deployment.timing
    return Place(f"the dataset {name} at {site}", timing.lease_s, fleet.background)


class Places:
    """Its calls block."""

    def __init__(self, home: Home, site: str) -> None:
        self._home, self.site = home, site
        self._datasets, self._version = home.deployment.datasets, (0, 0)
        self._private: PrivatePlaces | None = None
        self._problem = ""  # why the file could not be read again

    def paths_of(self, name: str) -> dict[str, str]:
        """By site."""
        with contextlib.suppress(OSError):
            status = self._home.file.stat()
            if (version := (status.st_size, status.st_ctime_ns)) != self._version:
                try:
                    self._datasets, self._problem = Home(self._home.path).deployment.datasets, ""
                except Refusal as refusal:
                    self._problem = f" ({refusal})"
                self._version = version
        return self._datasets.get(name, {})

    def path_of(self, name: str) -> str:
        if not (path := self.paths_of(name).get(self.site)):
            raise StoreError(
                f"the deployment.toml at {self.site} gives the dataset {name} no path there{self._problem}. Copy"
                f" [datasets.{name}] to that file",
                "invalid",
            )
        return path

    def seems_unmounted(self, name: str, top: bytes, sign: str) -> StoreError:
        """A purge looks just like a file system that is not mounted, which may have files that no other site has."""
        return StoreError(
            f"{shown(top)} at {self.site} {sign}. Check that it is mounted, or if it has been purged, take {self.site}"
            f" out of [datasets.{name}] in deployment.toml"
        )

    def open_top(self, name: str, top: bytes) -> int:
        try:
            with closing(site_files.open_top()) as root:
                return site_files.open_directory(root, top)
        except OSError as error:
            raise self.seems_unmounted(name, top, f"cannot be listed: {error.strerror}") from None

    def top_of(self, name: str) -> bytes:
        """The real path at this site. Every user may read what lies below it."""
        top = site_files.real_path(listed := os.fsencode(path := os.path.normpath(self.path_of(name))))
        self._private = private = self._private or PrivatePlaces.find(self._home)
        refusal = f"the dataset {name} cannot be {path} at {self.site}, since"
        if secret := private.below(top) or (KEYS_PATH.search(os.fsdecode(top)) and top):
            raise StoreError(f"{refusal} all users could then read {shown(secret)}", "denied")
        if objection := private.objection(top, [listed]):
            raise StoreError(f"{refusal} that {objection}", "denied")
        return top
