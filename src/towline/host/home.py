"""A deployment's home directory: `deployment.toml`, and the credentials that this host holds."""

from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from urllib.parse import quote

import msgspec

from towline.host.disk import replace_file
from towline.host.toml import read_toml
from towline.protocol.base import Refusal
from towline.protocol.deployment import DEPLOYMENT_VERSION, Deployment
from towline.protocol.identity import Identity, Role
from towline.protocol.versions import check_version


class Home:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.file = self.path / "deployment.toml"
        self.credentials = self.path / "credentials"
        self.authority = self.credentials / "authority.crt"
        self.listen_instead: dict[str, str] = {}  # for a daemon in a batch job: what to bind for its own address
        self.other_homes = frozenset[str]()  # for a proxy: the `reported_path` of each of the deployment's hosts

    @property
    def is_handed_out(self) -> bool:
        """Whether it is a copy from `add-user` or `export`, whose file may lack the admin's later edits."""
        return not self.authority.with_suffix(".key").exists()

    @cached_property
    def deployment(self) -> Deployment:
        deployment = read_toml(self.file, Deployment)
        check_version(self.file, deployment.version, DEPLOYMENT_VERSION)
        return deployment

    @property
    def reported_path(self) -> str:
        """For `other_homes` elsewhere. It is quoted, since a message can only hold valid text."""
        return quote(bytes(self.path))

    def save(self, deployment: Deployment) -> None:
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        replace_file(self.file, msgspec.toml.encode(deployment))
        self.deployment = deployment

    def make_private(self, name: str) -> Path:
        """A folder in the home that no other account can enter, even if the home itself is open to them."""
        (directory := self.path / name).mkdir(mode=0o700, exist_ok=True)
        directory.chmod(0o700)
        return directory

    def credential(self, identity: Identity) -> Path:
        """The file with this identity's key and certificate."""
        return self.credentials / f"{identity}.pem"

    def people(self) -> list[Identity]:
        """The people whose credentials are in this home, admins first."""
        roles: tuple[Role, ...] = ("admin", "user")
        files = ((role, file) for role in roles for file in sorted(self.credentials.glob(f"{role}-*.pem")))
        return [Identity(role, file.stem.removeprefix(f"{role}-")) for role, file in files]

    def check_sites(self, names: Iterable[str]) -> None:
        for name in set(names).difference(self.deployment.sites):
            raise Refusal(f"there is no site called {name!r}: the sites are {', '.join(self.deployment.sites)}")

    def resolve(self, path: str) -> Path:
        return self.path / Path(path).expanduser()
