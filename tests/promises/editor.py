"""An operator who edits `deployment.toml` under load, and restarts one site after another as the manual says."""

import copy
import random
import time

import msgspec

from tests.promises.record import now_s, wait_for
from tests.promises.stage import SITES
from towline.host.home import Home

_PARTS = ("stores", "site", "gateways", "agents", "nodes")


class Editor:
    """Its edits take a part out and put it back in turn. The lab must have a lone coordinator, at its first site."""

    def __init__(self, stage, seed):
        self._stage, self._lab, self._luck = stage, stage.lab, random.Random(f"edits {seed}")
        self._home = Home(stage.lab.home)
        self._whole, self._daemons = self._home.deployment, [daemon.name for daemon in stage.lab.state().daemons]
        self._deck = []

    def take_out(self):
        if not self._deck:
            self._deck = self._luck.sample(_PARTS, len(_PARTS))
        part, edited = self._deck.pop(), copy.deepcopy(self._whole)
        site, began_s = self._luck.choice(SITES[part == "site" :]), now_s()
        if part in ("stores", "site"):
            self._await_copies_beyond(site)
        if part == "site":
            del edited.sites[site]
            edited.links = [link for link in edited.links if site not in link.between]
            gone = [name for name in self._daemons if name.split("-")[1] == site]
        elif part == "nodes":
            edited.sites[site].node_limit, gone = 1, []
        else:
            getattr(edited.sites[site], part).pop()
            gone = [f"{part.removesuffix('s')}-{site}-1"]
        for daemon in gone:
            self._lab.fault("kill", daemon=daemon)
        if part in ("stores", "site"):
            self._stage.recorder.add("destroyed", site=site, began_s=began_s)
        self._home.file.write_bytes(msgspec.toml.encode(edited))
        self._restart_sites(f"fewer {part}" if part != "site" else "a site less")

    def put_back(self):
        self._home.file.write_bytes(msgspec.toml.encode(self._whole))
        self._lab.heal()
        self._restart_sites("all put back")

    def _await_copies_beyond(self, site):
        users = self._stage.users

        def is_safe():
            audits = users.has_fresh_news() and users.audit(users.roots(), "audited before a loss")
            return audits is not False and all(set(sites) - {site} for sites in audits)

        assert wait_for(is_safe, 120.0, 1.0)

    def _restart_sites(self, label):
        self._stage.recorder.add("struck", label=f"edit: {label}")
        for site in reversed(SITES):
            for daemon in self._daemons:
                if daemon.split("-")[1] == site:
                    self._lab.fault("kill", daemon=daemon, duration_s=0.5)
            time.sleep(self._luck.uniform(1, 4))
