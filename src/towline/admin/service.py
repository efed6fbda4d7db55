"""What `apply` asks the running coordinators: whether the service is whole, and whether a store may be given up."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import TypeVar

from towline.admin.change import IF_GONE
from towline.client import Client
from towline.client.session import find_person
from towline.host.clock import now_s
from towline.host.home import Home
from towline.net.handshake import OtherRelease
from towline.net.leader import LeaderConnection
from towline.net.network import Network
from towline.protocol import api
from towline.protocol.base import Message, Refusal
from towline.protocol.jobs import JobStatus

_ANSWER_WITHIN_S, _JOIN_WITHIN_S, _LOOK_EVERY_S = 10.0, 180.0, 0.2
T = TypeVar("T")


@dataclass
class Health:
    is_led: bool = False  # a coordinator answers, and so the two sets are known
    silence: str = "no coordinator runs"  # why requests about jobs get no answer, if they get none
    without_store: set[str] = field(default_factory=set)  # sites with a server that is out of reach
    without_agent: set[str] = field(default_factory=set)

    @property
    def absent(self) -> set[str]:
        return self.without_store | self.without_agent


def _ask(home: Home, request: Message, shape: type[T]) -> T:
    async def ask() -> T:
        with contextlib.closing(LeaderConnection(Network(home, find_person(home, None)), _ANSWER_WITHIN_S)) as leader:
            return await leader.call(request, shape)

    return asyncio.run(ask())


def look(home: Home) -> Health:
    health = Health()
    try:
        sites = _ask(home, api.GetSites(), list[api.SiteStatus])
        health.without_agent = {each.name for each in sites if not each.reachable}
        health.without_store = set(_ask(home, api.CheckStores(), api.StoresChecked).absent)
        health.is_led = True
        _ask(home, api.GetJobs(ids=["1"], missing_ok=True), list[JobStatus])
        health.silence = ""
    except OtherRelease as error:
        raise Refusal(str(error)) from None
    except (OSError, Refusal) as error:
        health.silence = str(error) or "no coordinator answers"
    return health


def await_sites(home: Home, sites: Collection[str], within_s: float = _JOIN_WITHIN_S) -> Health:
    """Returns once requests are answered and the agents and stores of those sites are in reach, or the time is up."""
    give_up_s = now_s() + within_s
    while ((health := look(home)).silence or health.absent.intersection(sites)) and now_s() < give_up_s:
        time.sleep(_LOOK_EVERY_S)
    return health


def require_stores(home: Home, sites: Collection[str]) -> None:
    """Waits until the coordinator has all store servers of those sites back. An edit may have taken their agents."""
    give_up_s = now_s() + _JOIN_WITHIN_S
    while (health := look(home)).silence or health.without_store.intersection(sites):
        if now_s() > give_up_s:
            require_whole(health, sites)
        time.sleep(_LOOK_EVERY_S)


def require_whole(health: Health, sites: Collection[str]) -> None:
    if health.silence:
        raise Refusal(health.silence)
    if absent := sorted(health.absent.intersection(sites)):
        raise Refusal(f"{', '.join(absent)} has not joined the coordinator: `towline doctor` says why")


def require_other_copies(home: Home, sites: list[str]) -> None:
    """Refuses unless nothing would be lost with the stores of those sites. It waits for a repair that gets on."""
    names, deployment = " and ".join(sites), home.deployment
    is_one_of_two = len(sites) < deployment.copies  # so whatever is stored from now on has another copy too
    fewest, give_up_s = math.inf, math.inf
    while (found := _check(home, sites)).last_copies and is_one_of_two and now_s() < give_up_s:
        if found.last_copies < fewest:
            fewest, give_up_s = found.last_copies, now_s() + deployment.timing.patience_s
        time.sleep(deployment.timing.probe_gap_s)
    if found.last_copies:
        cause = (
            f"{found.last_copies:,} inputs, checkpoints or outputs, such as those of job {', '.join(found.jobs)}, have "
            "no sound copy at another site"
        )
    elif not is_one_of_two and _has_unended_jobs(home):
        cause = "jobs that have not ended may keep their next checkpoints only there"
    else:
        return
    if is_one_of_two:
        remedy = "Apply it once `towline sites` shows no repair, and no store that is full or out of reach. "
    elif len(sites) > 1:
        remedy = "Edit and apply one site at a time, so that the data is copied in between. "
    else:
        remedy = ""
    raise Refusal(
        f"the edit gives up a store at {names}, but {cause}. Nothing has been changed. {remedy}To take a store's data "
        "to a new `path`: run `towline down --stay` at its site, move the folder, leave a link to it at the old "
        f"`path`, run `towline up --resume`, and apply the edit. {IF_GONE}"
    )


def require_no_deliveries(home: Home, leaving: list[str]) -> None:
    if jobs := _ask(home, api.CheckStores(leaving=leaving), api.StoresChecked).delivering:
        raise Refusal(
            f"the edit takes out {' and '.join(leaving)}, but jobs that have not ended, such as {', '.join(jobs)}, may "
            "need files that are delivered there, of which the stores keep no copy. Nothing has been changed. Undo "
            f"that edit until those jobs have ended, and you have fetched what you need. {IF_GONE}"
        )


def require_unneeded_roots(home: Home, roots: dict[str, list[str]]) -> None:
    """`roots` are those that stay."""
    if jobs := _ask(home, api.CheckStores(roots=roots), api.StoresChecked).delivering:
        raise Refusal(
            f"the edit takes away one of the `deliver_roots` of {' or '.join(roots)}, but jobs that have not ended, "
            f"such as {', '.join(jobs)}, may need files that are delivered below it, of which the stores keep no copy. "
            "Nothing has been changed. Keep it listed until those jobs have ended, and you have fetched what you need"
        )


def _check(home: Home, sites: list[str]) -> api.StoresChecked:
    request = api.CheckStores(without=sites, token=secrets.token_hex(8))
    while (found := _ask(home, request, api.StoresChecked)).is_auditing:
        time.sleep(_LOOK_EVERY_S)
    return found


def _has_unended_jobs(home: Home) -> bool:
    with Client(home.path) as client:
        return bool(client.jobs(unended=True))
