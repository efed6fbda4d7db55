"""Launches the pilots that are due together in one call, so that a gang lies in one zone and EC2's rate is no limit.

- One call is under way at a time. A throttled call is repeated, and says nothing about its place.
- The first place that has room for all is taken. Only if there is none are they spread.
- EC2 refuses a whole call that would exceed a quota, whatever its `MinCount`. Such a call is halved until it is taken.
- The instances of a call share their tags. These list its pilots, in the order of the instances' launch indexes.
"""

import asyncio
import hashlib
import itertools
import math
import textwrap
from collections.abc import Awaitable, Callable
from typing import Any

from towline.host.backoff import growing_waits
from towline.host.clock import now_s
from towline.host.tasks import watched
from towline.protocol.base import PilotId
from towline.protocol.providers import Ec2Config, PilotRequest
from towline.site.providers.base import QueueError, QueueRefusal, Site

MAX_PILOTS_IN_A_CALL = 100
FIRST_PILOT_TAG = "towline-pilot"
_LIST_TAG = "towline-pilots-{}"
_MAX_TAG_CHARACTERS = 256
_TRY_ANOTHER = {"InsufficientInstanceCapacity", "InsufficientCapacity", "SpotMaxPriceTooLow", "Unsupported"}
_TRY_ANOTHER |= {"InsufficientFreeAddressesInSubnet", "UnfulfillableCapacity", "InsufficientVolumeCapacity"}
_OVER_QUOTA = {"MaxSpotInstanceCountExceeded", "VcpuLimitExceeded", "InstanceLimitExceeded", "VolumeLimitExceeded"}
_THROTTLED = {"RequestLimitExceeded", "Throttling"}
_LONGEST_THROTTLED_WAIT_S = 5.0
_FAILURE_LASTS_S = 900.0
_Place = tuple[str, str]  # an instance type and a subnet
_Waiting = list[tuple[PilotRequest, asyncio.Future[None]]]
# Is given the first request of a call and further arguments of RunInstances, and returns how many were launched.
RunInstances = Callable[[PilotRequest, dict[str, Any]], Awaitable[int]]


class Ec2Error(QueueError):
    """EC2 has answered with an error."""

    def __init__(self, text: str, code: str, status: int) -> None:
        super().__init__(text)
        self.code, self.status = code, status


def _tags(site: Site, pilots: list[PilotId]) -> dict[str, str]:
    lines = textwrap.wrap(" ".join(pilots), _MAX_TAG_CHARACTERS - 2, break_on_hyphens=False)
    listed = {_LIST_TAG.format(number): f"+{line.replace(' ', '+')}+" for number, line in enumerate(lines)}
    return dict.fromkeys(("Name", FIRST_PILOT_TAG), site.queue_name(pilots[0])) | listed


def tag_values_with(site: Site, pilot: PilotId) -> list[str]:
    """Patterns, of which one matches a tag of each instance that was launched with this pilot."""
    return [site.queue_name(pilot), f"*+{pilot}+*"]


def first_name_of(instance: dict[str, Any]) -> str:
    return str(next(tag["Value"] for tag in instance["Tags"] if tag["Key"] == FIRST_PILOT_TAG))


def pilot_of(site: Site, instance: dict[str, Any]) -> PilotId | None:
    if not (index := instance.get("AmiLaunchIndex", 0)):
        return site.pilot_named(first_name_of(instance))
    tags = {tag["Key"]: tag["Value"] for tag in instance["Tags"]}
    lines = (tags.get(_LIST_TAG.format(number), "") for number in range(len(tags)))
    pilots = "".join(lines).replace("+", " ").split()
    return site.pilot_named(site.name_prefix + pilots[index]) if index < len(pilots) else None


class Launches:
    def __init__(self, site: Site, config: Ec2Config, run_instances: RunInstances) -> None:
        self._site, self._config, self._run_instances = site, config, run_instances
        self._waiting: _Waiting = []
        self._launching: asyncio.Task[None] | None = None
        self._failed_at_s: dict[_Place, float] = {}
        self._unproven: dict[PilotId, _Place] = {}  # workers that were launched, and have not yet come up

    async def launch(self, request: PilotRequest) -> None:
        self._site.queue_name(request.id)  # so that a bad name refuses no others
        self._waiting.append((request, launched := asyncio.get_running_loop().create_future()))
        if not self._launching or self._launching.done():
            self._launching = watched(asyncio.create_task(self._launch_all()))
        await launched

    def forget(self, pilot: PilotId) -> None:
        self._unproven.pop(pilot, None)

    def note_end(self, pilot: PilotId) -> None:
        if place := self._unproven.pop(pilot, None):
            self._failed_at_s[place] = now_s()

    def _places(self) -> list[_Place]:
        """In the configured order, but those that have lately failed come last, the newest failure at the very end."""
        recent = {place: at_s for place, at_s in self._failed_at_s.items() if at_s > now_s() - _FAILURE_LASTS_S}
        places = itertools.product(self._config.instance_types, self._config.subnets or [""])
        return sorted(places, key=lambda place: recent.get(place, -math.inf))

    async def _launch_all(self) -> None:
        while waiting := _unanswered(self._waiting):
            self._waiting = waiting
            alike = [each for each in waiting if each[0].wall_s == waiting[0][0].wall_s][:MAX_PILOTS_IN_A_CALL]
            try:
                await self._launch_together(alike)
            except QueueError as error:
                for _, launched in _unanswered(alike):
                    launched.set_exception(error)

    async def _launch_together(self, waiting: _Waiting) -> None:
        shortages: dict[str, None] = {}
        for may_spread in (False, True)[: len(waiting)]:
            for place in self._places():
                try:
                    return await self._launch_at(place, waiting, may_spread)
                except Ec2Error as error:
                    if error.code not in _OVER_QUOTA:  # which says nothing of the place
                        self._failed_at_s[place] = now_s()
                    if error.code not in _TRY_ANOTHER | _OVER_QUOTA:
                        raise QueueRefusal(str(error)) if error.status < 500 else error from None
                    shortages[f"{place[0]}: {error.code}"] = None
        raise QueueRefusal(f"EC2 has no Spot instance to give ({'; '.join(shortages)})")

    async def _launch_at(self, place: _Place, waiting: _Waiting, may_spread: bool) -> None:
        """Returns once none is waiting. Those whose submission is given up meanwhile are left out."""
        (kind, subnet), waits_s = place, growing_waits(_LONGEST_THROTTLED_WAIT_S, growth=2)
        most = len(waiting)
        while waiting := _unanswered(waiting):
            pilots = [request.id for request, _ in waiting[:most]]
            tags = [{"Key": key, "Value": value} for key, value in _tags(self._site, pilots).items()]
            arguments = {
                "InstanceType": kind,
                "SubnetId": subnet,
                "MinCount": 1 if may_spread else len(pilots),
                "MaxCount": len(pilots),
                "TagSpecifications": [{"ResourceType": "instance", "Tags": tags}],
            }
            arguments["ClientToken"] = hashlib.sha256(repr(arguments).encode()).hexdigest()  # makes a repeat harmless
            try:
                count = await self._run_instances(waiting[0][0], arguments)
            except Ec2Error as error:
                if error.code in _OVER_QUOTA and (most := len(pilots) // 2):
                    continue
                if error.code not in _THROTTLED:
                    raise
                await asyncio.sleep(next(waits_s))
                continue
            if not count:
                raise QueueError("EC2 has named no instance in its answer")
            for request, launched in _unanswered(waiting[:count]):
                self._unproven[request.id] = place
                launched.set_result(None)


def _unanswered(waiting: _Waiting) -> _Waiting:
    return [(request, launched) for request, launched in waiting if not launched.done()]
