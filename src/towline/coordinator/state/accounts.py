"""Slot-hours by user, project and site. An incarnation is added once, in the commit that marks it gone."""

import datetime
from collections import defaultdict
from collections.abc import Iterable, Iterator

from blake3 import blake3

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Account, IncarnationRecord, Job
from towline.protocol.api import GetAccounts, SlotHours
from towline.protocol.base import PilotId
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobSpec

_DAY_S = 86400


def slots_by_site(incarnation: IncarnationRecord, spec: JobSpec) -> dict[str, int]:
    slots: dict[str, int] = defaultdict(int)
    for node in incarnation.nodes:
        slots[node.endpoint.site] += spec.slots_of(node.ranks)
    return slots


def held_until_at(context: Context, incarnation: IncarnationRecord) -> float:
    """Until when it is known to have had a pilot. The coordinator may have heard of their ends much later."""
    ends_at = (_ended_at(context, pilot) or context.unix_s for pilot in incarnation.pilots)
    return max(incarnation.placed_at, min(context.unix_s, max(ends_at)))


def _ended_at(context: Context, name: PilotId) -> float | None:
    pilot = context.tables.past_pilots.get(name) or context.tables.pilots.get(name)
    return (pilot and (pilot.given_up_at or pilot.ended_at)) or context.unseen_pilots.get(name)


def _shares(context: Context, job: Job, incarnation: IncarnationRecord) -> Iterator[tuple[str, int, float]]:
    """The slot-seconds that it has held until now, at each site and on each day since 1970."""
    start_at, end_at = incarnation.placed_at, held_until_at(context, incarnation)
    slots_at = slots_by_site(incarnation, context.tables.specs[job.id])
    for day in range(int(start_at // _DAY_S), int(end_at // _DAY_S) + 1):
        held_s = min(end_at, (day + 1) * _DAY_S) - max(start_at, day * _DAY_S)
        for site, slots in slots_at.items() if held_s > 0 else ():
            yield site, day, slots * held_s


def charge(context: Context, job: Job, incarnation: IncarnationRecord) -> None:
    accounts, project = context.tables.accounts, context.tables.specs[job.id].project
    owner = blake3(f"{job.user}\0{project}".encode()).hexdigest(12)
    for site, day, slot_s in _shares(context, job, incarnation):
        key = f"{datetime.date(1970, 1, 1) + datetime.timedelta(day):%Y%m}-{owner}"
        account = accounts.get(key) or Account(user=job.user, project=project)
        days = account.slot_s.setdefault(site, {})
        days[day] = days.get(day, 0.0) + slot_s
        accounts.put(key, account)


def slot_hours(context: Context, who: Identity, request: GetAccounts, running: Iterable[Job]) -> list[SlotHours]:
    totals: dict[tuple[str, str, str], float] = defaultdict(float)
    for account in context.tables.accounts.values():
        for site, days in account.slot_s.items() if who.may_see(account.user) else ():
            totals[account.user, account.project, site] += sum(s for day, s in days.items() if day >= request.since_day)
    for job in running:
        for site, day, slot_s in (
            _shares(context, job, job.incarnation) if job.incarnation and who.may_see(job.user) else ()
        ):
            totals[job.user, context.tables.specs[job.id].project, site] += slot_s * (day >= request.since_day)
    return [
        SlotHours(user=user, project=project, site=site, slot_hours=slot_s / 3600)
        for (user, project, site), slot_s in sorted(totals.items())
        if slot_s
    ]
