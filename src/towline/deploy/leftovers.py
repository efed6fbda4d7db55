"""Pilots that outlive a host's daemons."""

import asyncio
import contextlib
from collections.abc import Callable

from towline.host.clock import now_s
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net import sockets
from towline.net.handshake import OtherRelease
from towline.net.leader import LeaderConnection
from towline.net.network import Network
from towline.protocol.base import JobId, PilotId, Refusal
from towline.protocol.providers import LocalConfig
from towline.protocol.site import SaveWork, Saving
from towline.site.providers.base import Site
from towline.site.providers.local import LocalProvider
from towline.site.saved_state import load_saved_state

_USUAL_S, _FAILOVER_S, _LOOK_EVERY_S = 2.0, 8.0, 0.05
UNSAVED = (
    "not every job could be checkpointed, which takes a coordinator and the stores of two sites."
    " Those may go on from an earlier checkpoint"
)
UNCONFIRMED = (
    "the daemons run another release. Their pilots have been given notice, but this release cannot ask whether every"
    " job was checkpointed. A job that was not goes on from an earlier checkpoint"
)


def _daemons_here(home: Home, kind: str) -> list[Service]:
    found = [each for each in services(home.deployment) if each.kind == kind] if home.file.exists() else []
    return [each for each in found if home.credential(each.identity).exists() and sockets.is_local(each.address)]


def vacate_local_pilots(home: Home, on_delay: Callable[[], object]) -> set[str]:
    """Before the daemons stop: saves the jobs that are processes of this host, or have left their work at its site.

    Returns what to warn of.
    """
    agents = {each.site: each for each in _daemons_here(home, "agent")}

    async def vacate_all() -> set[str]:
        asyncio.get_running_loop().call_later(_USUAL_S, on_delay)
        return set(filter(None, await asyncio.gather(*(_vacate(home, agent) for agent in agents.values()))))

    return asyncio.run(vacate_all())


def _remembered_pilots(home: Home, agent: Service) -> list[PilotId]:
    config = home.deployment.sites[agent.site].agents[agent.index]
    with contextlib.suppress(OSError, Refusal):
        return [each.request.id for each in load_saved_state(home.resolve(config.path) / "agent.json").pilots]
    return []


def _pilots_to_be_abandoned(home: Home, agent: Service) -> list[PilotId]:
    """A queue's pilots outlive `down`, unless the edit that waits for it leaves their site with no provider."""
    with contextlib.suppress(OSError, Refusal):
        edited = Home(home.path).deployment.sites.get(agent.site)
        if edited is None or edited.provider is None:
            return _remembered_pilots(home, agent)
    return []


async def _vacate(home: Home, agent: Service) -> str | None:
    """A stopped job is not yet safe: its cut has one copy, in a store that may be about to stop too."""
    site = Site(home, agent.site)
    provider = LocalProvider(site) if isinstance(site.config.provider, LocalConfig) else None
    pilots = provider.pilots if provider else _pilots_to_be_abandoned(home, agent)
    has_store = any(each.site == site.name for each in _daemons_here(home, "store"))
    if not (pilots or (has_store and home.deployment.copies > 1)):
        return None
    leader = LeaderConnection(Network(home, agent.identity), _FAILOVER_S)
    is_other_release = False

    async def ask(asked_for: list[JobId] | None) -> dict[JobId, Saving] | None:
        nonlocal is_other_release
        try:
            async with asyncio.timeout(max(_FAILOVER_S, home.deployment.timing.lease_s * bool(pilots))):
                return await leader.call(SaveWork(pilots=pilots, asked_for=asked_for), dict[JobId, Saving])
        except (OSError, Refusal) as error:
            is_other_release = isinstance(error, OtherRelease)
        return None

    with contextlib.closing(leader):
        first = await ask(None)
        awaits_cuts = pilots and (first is not None or is_other_release)
        until_s = now_s() + (home.deployment.timing.patience_s if awaits_cuts else _USUAL_S)
        while True:
            if provider:
                provider.give_notice()
            is_vacated = provider is None or provider.is_vacated
            if (jobs := await ask(list(first)) if first else {}) is None:
                return UNSAVED
            if is_vacated and not any(job.is_unsaved for job in jobs.values()):
                if first and any(job.failed_saves != first[name].failed_saves for name, job in jobs.items()):
                    return UNSAVED
                return UNCONFIRMED if is_other_release and pilots else None
            if now_s() > until_s and not any(job.is_being_copied for job in jobs.values()):
                return UNSAVED
            await asyncio.sleep(_LOOK_EVERY_S)


def settle_pilots(home: Home, *, were_vacated: bool) -> list[str]:
    """Once the daemons have stopped: ends the pilots that are processes of this host. Returns what to say of the rest.

    Those in a queue are left there, so that their jobs run on through a restart of the daemons. So are this host's
    pilots with jobs, if no daemon was running that could have saved those.
    """
    notes = []
    for service in _daemons_here(home, "agent"):
        ends = f"Each ends once it has run for {home.deployment.timing.orphan_s:g} s with no agent"
        site = home.deployment.sites[service.site]
        if isinstance(site.provider, LocalConfig):
            provider = LocalProvider(Site(home, service.site))
            busy = [] if were_vacated else provider.busy_pilots
            asyncio.run(_cancel(provider, [pilot for pilot in provider.pilots if pilot not in busy]))
            if busy:
                notes.append(
                    f"the daemons had died, so the jobs at {service.site} could not be checkpointed, and their"
                    f" pilots are left on this host. {ends}."
                    " `towline up` lets the jobs go on, and `towline down` then saves them"
                )
        elif count := len(_remembered_pilots(home, service)):
            notes.append(
                f"{count} pilot{'s' * (count > 1)} may still be in the queue at {service.site}, and hold nodes"
                f" there. {ends}. To free them now, run `towline up` and `towline drain {service.site}`,"
                " or cancel the queue's jobs that are named towline-*"
            )
    return notes


async def _cancel(provider: LocalProvider, pilots: list[PilotId]) -> None:
    """Cancels local pilots that a killed supervisor left behind. One that stops normally ends its own."""
    await asyncio.gather(*map(provider.cancel, pilots))
