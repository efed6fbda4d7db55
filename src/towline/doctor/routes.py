"""Checks of the ways from this host to a site's daemons: whether they answer, how soon, and how fast."""

import asyncio
import contextlib
import os
import secrets
import time
from collections.abc import Sequence

from towline.doctor.finding import Finding
from towline.doctor.host import is_here
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net.leader import LeaderConnection
from towline.net.network import Network
from towline.protocol.api import BeginUpload, GetSites, SiteStatus, UploadPlan, Withdraw
from towline.protocol.base import Endpoint, JobId, Refusal
from towline.protocol.identity import Identity
from towline.protocol.site import SaveWork, Saving
from towline.protocol.store import Hold
from towline.store.admin import site_usage
from towline.store.api import StoreError
from towline.store.client import StoreClient
from towline.store.fleet import Fleet

_ANSWER_WITHIN_S = 8.0
_PINGS = 5
_SEND_FOR_S, _SEND_AT_MOST_BYTES, _CHUNK_BYTES = 2.0, 256 << 20, 1 << 20


async def check_routes(home: Home, identity: Identity, sites: Sequence[str]) -> list[Finding]:
    network = Network(home, identity)
    gateways = [each for each in services(home.deployment) if each.kind == "gateway"]
    doors = dict(zip(gateways, await asyncio.gather(*(_knock(network, each) for each in gateways)), strict=True))
    findings = [finding for gateway, finding in doors.items() if finding and gateway.site in sites]
    if identity.is_person and gateways and not any(door and door.verdict == "ok" for door in doors.values()):
        remedy = "mend the route to any one gateway; its `public` or `entry` port must be open to this host"
        return [*findings, Finding("", "entry", "fail", "no gateway answers, so nothing else can be reached", remedy)]
    # Gateways never relay to an agent, so the coordinator is asked whether the agent has joined.
    coordinators = [each for each in services(home.deployment) if each.kind == "coordinator"]
    findings += filter(None, await asyncio.gather(*(_knock(network, each) for each in coordinators)))
    with contextlib.closing(LeaderConnection(network, _ANSWER_WITHIN_S)) as leader:
        plan, key = None, secrets.token_hex(16)
        try:
            if identity.is_person:
                plan = await leader.call(BeginUpload(key=key), UploadPlan)
            else:  # the one thing that an agent can ask with no effect
                await leader.call(SaveWork(pilots=[], asked_for=[]), dict[JobId, Saving])
        except (OSError, Refusal) as error:
            remedy = "run `towline up` at each site; three replicas need all three for their first start"
            findings.append(Finding("", "leader", "fail", str(error), "" if isinstance(error, Refusal) else remedy))
        # A user's deployment.toml need not list the store servers of today.
        addresses = (plan and plan.stores) or home.deployment.store_addresses
        stores = [Service("store", name, *server) for name in sites for server in enumerate(addresses.get(name, []))]
        findings += filter(None, await asyncio.gather(*(_knock(network, each) for each in stores)))
        for name in sites:
            if addresses.get(name):
                findings.append(await _measure(network, name, plan))
        if plan:
            with contextlib.suppress(OSError, Refusal):
                await leader.call(Withdraw(key=key, once=key), list[JobId])  # which frees the room of what was sent
            # Last, so that a site that has only just started has had time to report.
            findings += _judge_sites(home, await leader.call(GetSites(), list[SiteStatus]), sites)
    return findings


async def _knock(network: Network, service: Service) -> Finding | None:
    """Tries to reach the daemon. Returns None for a gateway that is not meant to be reached from here."""
    home, remedy = network.home, f"run `towline up` at {service.site}, and read its logs/{service.name}.log"
    try:
        async with asyncio.timeout(_ANSWER_WITHIN_S):
            if service.kind == "gateway":
                gateway = home.deployment.sites[service.site].gateways[service.index]
                if not (address := gateway.entry or gateway.public):
                    return None
                if home.deployment.sites[service.site].via and not is_here(home, service):
                    return None
                remedy += f"; if it runs, open {address} to this host, or remove `public` to make it dial out"
                (await network.call(address)).close()
            else:
                (await network.dial(Endpoint(service.site, service.address), role=service.kind)).close()
    except (OSError, Refusal) as error:
        if "not of this deployment" in str(error):
            remedy = "its credentials or ours are out of date: write them again with `add-user` or `export`"
        return Finding(service.site, f"route to {service.name}", "fail", str(error) or "no answer", remedy)
    return Finding(service.site, f"route to {service.name}", "ok", "it answers")


def _judge_sites(home: Home, statuses: list[SiteStatus], sites: Sequence[str]) -> list[Finding]:
    findings = []
    checked_here = {each.site for each in services(home.deployment) if each.kind == "agent" and is_here(home, each)}
    for status in statuses:
        if status.name not in sites or not home.deployment.sites[status.name].agents:
            continue
        if not status.reachable:
            remedy = f"run `towline up` at {status.name}, and read its agent's log; it must reach the other gateways"
            findings.append(Finding(status.name, "agent", "fail", "it has not joined the coordinator", remedy))
        elif status.draining:
            findings.append(Finding(status.name, "agent", "fail", "the site is drained", "see `towline drain --help`"))
        elif status.problem:
            remedy = f"if this lasts, run `towline doctor` at {status.name}, and read the logs there"
            findings.append(Finding(status.name, "agent", "warn", status.problem, remedy))
        else:
            findings.append(Finding(status.name, "agent", "ok", "it has joined the coordinator"))
        if status.reachable and status.limits and status.name not in checked_here:
            findings.append(Finding.of_limits(status.name, status.limits))
    return findings


async def _measure(network: Network, site: str, plan: UploadPlan | None) -> Finding:
    """Sends data only under a hold, which needs a user's credential."""
    fleet, store = Fleet(network), StoreClient(network)
    if plan:
        fleet.server_list.follow_coordinator(plan.stores)
        store.follow_coordinator(plan.stores)
    try:
        async with asyncio.timeout(6 * _ANSWER_WITHIN_S):
            trips_s = []
            for _ in range(_PINGS):
                began_s = time.monotonic()
                usage = await site_usage(fleet, site)
                trips_s.append(time.monotonic() - began_s)
            text = f"{usage.free_bytes / 1e9:.0f} GB free; from here {1000 * min(trips_s):.1f} ms round trip"
            if usage.problem or usage.full:
                remedy = "free space, raise `quota_bytes`, or start the servers that are down"
                return Finding(site, "storage", "fail", usage.problem or "it is full", remedy)
            if plan:
                writer, began_s, sent_bytes = store.writer(site, Hold.of_upload(plan.hold)), time.monotonic(), 0
                most_bytes = min(_SEND_AT_MOST_BYTES, usage.free_bytes // 20)
                while time.monotonic() - began_s < _SEND_FOR_S and sent_bytes < most_bytes:
                    await writer.put(os.urandom(_CHUNK_BYTES))
                    sent_bytes += _CHUNK_BYTES
                await writer.sync()
                text += f" and {sent_bytes / (time.monotonic() - began_s) / 1e6:.0f} MB/s to disk"
    except (OSError, Refusal, StoreError) as error:
        remedy = f"run `towline up` at {site}, and read its store's log"
        return Finding(site, "storage", "fail", str(error) or "no answer", remedy)
    finally:
        await store.close()
        await fleet.close()
    return Finding(site, "storage", "ok", text)
