"""A person's connections to a deployment, and which credential they use."""

import getpass
import os
from pathlib import Path

from towline.host.home import Home
from towline.net.leader import LeaderConnection
from towline.net.network import Network
from towline.protocol.api import GetJobs
from towline.protocol.base import JobId, Refusal
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobStatus
from towline.store.client import StoreClient


def default_home() -> Path:
    return Path(os.environ.get("TOWLINE_HOME") or "~/.towline").expanduser()


def find_person(home: Home, name: str | None = None) -> Identity:
    """The credential called `name` or $TOWLINE_USER; failing those, the login name's, the admin's or the only one."""
    people = [
        Identity(role, file.stem.removeprefix(f"{role}-"))
        for role in ("admin", "user")
        for file in sorted(home.credentials.glob(f"{role}-*.pem"))
    ]
    if name := name or os.environ.get("TOWLINE_USER"):
        people = [person for person in people if person.name == name]
    elif len(people) > 1:
        own = [person for person in people if person.name == getpass.getuser()]
        people = own or [person for person in people if person.role == "admin"] or people
    if not people:
        whose = f"for {name}" if name else "for a user"
        raise Refusal(f"{home.credentials} has no credential {whose}: its admin makes one with `towline add-user`")
    if len({person.name for person in people}) > 1:
        raise Refusal(f"set TOWLINE_USER to one of {', '.join(person.name for person in people)}")
    return people[0]


class Session:
    """Make and use it inside one event loop."""

    def __init__(self, home: Home, person: Identity, patience_s: float) -> None:
        self.network = Network(home, person)
        self.leader = LeaderConnection(self.network, patience_s)
        self.store = StoreClient(self.network)

    async def job(self, job: JobId) -> JobStatus:
        return (await self.leader.call(GetJobs(ids=[job]), list[JobStatus]))[0]

    async def close(self) -> None:
        self.leader.close()
        await self.store.close()
