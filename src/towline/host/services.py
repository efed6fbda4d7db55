"""The daemons that a deployment lists, and how to start each."""

import subprocess
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from towline.host.home import Home
from towline.protocol.deployment import Deployment
from towline.protocol.identity import Identity

Kind = Literal["coordinator", "agent", "gateway", "store"]
_MODULES: dict[Kind, str] = {
    "coordinator": "towline.coordinator",
    "agent": "towline.site.agent",
    "gateway": "towline.site.gateway",
    "store": "towline.store",
}


@dataclass(frozen=True)
class Service:
    kind: Kind
    site: str
    index: int
    address: str

    @property
    def name(self) -> str:
        return f"{self.kind}-{self.site}-{self.index}"

    @property
    def identity(self) -> Identity:
        return Identity(self.kind, str(self.index), self.site)

    def log(self, home: Home) -> Path:
        return home.path / "logs" / f"{self.name}.log"

    def command(self, home: Home) -> list[str]:
        options = ["--home", str(home.path), "--site", self.site, "--index", str(self.index)]
        return [sys.executable, "-m", _MODULES[self.kind], *options]

    def start(
        self,
        home: Home,
        prefix: Sequence[str] = (),
        prepare: Callable[[], object] | None = None,
        *,
        options: Sequence[str] = (),
        stdin: int = subprocess.DEVNULL,
        inherited: Sequence[int] = (),
    ) -> subprocess.Popen[bytes]:
        """In a session of its own. `prepare` runs in the new process first."""
        home.make_private("logs")
        with open(self.log(home), "ab") as log:
            return subprocess.Popen(
                [*prefix, *self.command(home), *options],
                stdin=stdin,
                pass_fds=inherited,
                stdout=log,
                stderr=log,
                cwd=home.path,
                start_new_session=True,
                preexec_fn=prepare,
            )


def services(deployment: Deployment) -> list[Service]:
    found = [Service("coordinator", c.site, index, c.address) for index, c in enumerate(deployment.coordinators)]
    for name, site in deployment.sites.items():
        found += [Service("store", name, index, store.address) for index, store in enumerate(site.stores)]
        found += [Service("gateway", name, index, gateway.address) for index, gateway in enumerate(site.gateways)]
        found += [Service("agent", name, index, agent.address) for index, agent in enumerate(site.agents)]
    return found
