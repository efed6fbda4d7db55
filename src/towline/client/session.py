"""A person's connections to a deployment, and which credential they use."""

import asyncio
import getpass
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from towline.host.home import Home
from towline.net.leader import LeaderConnection
from towline.net.network import Network
from towline.protocol import api
from towline.protocol.api import MOVING_BEHIND_FENCES, GetJobs, GetSites, SiteStatus
from towline.protocol.base import JobId, Message, Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobStatus
from towline.store.client import StoreClient

_FENCE_TRIES, _FENCE_RETRY_S = 240, 0.5
_DELAY_S = 4.0
_CHANGES = (api.Cancel, api.Steer, api.SetPriority, api.SendSignal, api.PutFiles, api.Remove, api.Drain, api.AcceptLoss)


def default_home() -> Path:
    return Path(os.environ.get("TOWLINE_HOME") or "~/.towline").expanduser()


def find_person(home: Home, name: str | None = None) -> Identity:
    """Chooses the credential called `name` or $TOWLINE_USER.

    If neither is set, it prefers the login name's credential, then the admin's, then the only one there is.
    """
    people = home.people()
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


def _doubt_about(request: Message) -> str:
    """What a user must know if the request got no answer, since a leader may have taken it."""
    match request:
        case api.Submit(dry_run=True) | api.Submit(repeat=True) | api.Branch(root=""):
            return ""
        case api.Submit() | api.Rerun() | api.Branch() | api.Withdraw():
            return "the job may start all the same: look in `towline status`, and cancel it if it is not wanted"
    return "the request may take effect all the same" if isinstance(request, _CHANGES) else ""


class _TellingLeader(LeaderConnection):
    """Calls `on_delay` if the first answer is slow to come, and says if a request with no answer may take effect.

    Waits a while for others' jobs to be fenced.
    """

    on_delay: Callable[[], object] | None = None

    async def call(self, request: Message, reply: Any = None) -> Any:
        on_delay, self.on_delay = self.on_delay, None
        timer = on_delay and asyncio.get_running_loop().call_later(_DELAY_S, on_delay)
        try:
            for _ in range(_FENCE_TRIES):
                try:
                    return await super().call(request, reply)
                except Refusal as refusal:
                    if refusal.code != MOVING_BEHIND_FENCES:
                        raise
                await asyncio.sleep(_FENCE_RETRY_S)
            return await super().call(request, reply)
        except ConnectionError as error:
            if doubt := _doubt_about(request):
                raise type(error)(f"{error}, so {doubt}") from None
            raise
        finally:
            if timer:
                timer.cancel()


class Session:
    """Make and use it inside one event loop."""

    def __init__(
        self, home: Home, person: Identity, patience_s: float, on_delay: Callable[[], object] | None = None
    ) -> None:
        self.network = Network(home, person)
        leader = _TellingLeader(self.network, patience_s)
        leader.on_delay = on_delay
        self.leader: LeaderConnection = leader
        self.on_delay = on_delay
        self.store = StoreClient(self.network, self._list_stores)

    async def settings(self) -> Deployment:
        """For all but addresses, which are the only part of its file that a user must keep current."""
        if not self.network.home.is_handed_out:
            return self.network.deployment
        return msgspec.json.decode(await self.leader.call(api.GetSettings(), bytes), type=Deployment)

    async def _list_stores(self) -> dict[str, list[str]]:
        return {site.name: site.stores for site in await self.leader.call(GetSites(), list[SiteStatus]) if site.stores}

    async def job(self, job: JobId) -> JobStatus:
        return (await self.leader.call(GetJobs(ids=[str(job)]), list[JobStatus]))[0]

    async def close(self) -> None:
        self.leader.close()
        await self.store.close()
