"""Turns for the outputs that have found a store too full. Their nodes still have all the files.

What such a try wrote is freed, and its lead waits until it is told a site. Outputs go in the order in which they began
to wait, as many at once as fit with their second copies, and with those of the outputs that are stored already.

A site may have a part of an output from a checkpoint, so its need there is known only between two bounds. One that may
fit, but need not, is tried alone. A try that fails is repeated once the site has more room, or after a growing wait.
"""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from towline.coordinator.state.context import Context
from towline.coordinator.state.incarnations import Active
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.storage.replication import MORE_ROOM, Replication
from towline.coordinator.state.storage.retention import Retention
from towline.protocol.base import Incarnation
from towline.protocol.causes import OutputNotStored
from towline.protocol.intervals import doubled
from towline.protocol.orders import StoreOutput


@dataclass
class _Tries:
    """Of one output at one site."""

    ended_s: float
    count: int = 0
    room_bytes: int = 0  # the most that any of them began with


@dataclass
class _Output:
    active: Active
    stall: OutputNotStored
    since_s: float
    tries: dict[str, _Tries] = field(default_factory=dict)  # by site
    site: str | None = None  # where it has its turn
    left_s: float = math.inf  # when its ranks were stopped, as they are once it is stored


class OutputTurns:
    def __init__(self, context: Context, replication: Replication, retention: Retention, lifecycle: Lifecycle) -> None:
        self._context, self._replication = context, replication
        self._retention, self._lifecycle = retention, lifecycle
        self._outputs: dict[Incarnation, _Output] = {}

    def probed(self) -> None:
        self._follow_leads()
        if not self._outputs:
            return
        spare = self._spare_bytes()
        for output in self._waiting():
            self._offer_turn(output, spare)
        for name, output in self._outputs.items():
            if output.site and output.left_s == math.inf:  # the order is repeated, since it may be lost
                order = StoreOutput(incarnation=name, turn=output.stall.awaited_turn, site=output.site)
                self._context.order(output.active.incarnation.nodes[0].endpoint.site, order)

    def awaits_room_at(self, site: str) -> bool:
        """Whether an output that waits might fit there if enough were deleted."""
        storage = self._replication.storage[site]
        free_bytes, whole_bytes = storage.usage.free_bytes, storage.usage.free_bytes + storage.usage.stored_bytes
        stalls = (each.stall for each in self._waiting() if each.stall.most_bytes > free_bytes)
        return any(
            each.most_bytes <= whole_bytes or free_bytes < each.least_bytes <= free_bytes + storage.freeable_bytes
            for each in stalls
        )

    def _waiting(self) -> list[_Output]:
        ready = (each for each in self._outputs.values() if each.stall.awaited_turn and each.left_s == math.inf)
        return [each for each in ready if not each.site and not each.active.silent_site]

    def _writing(self) -> list[tuple[str, int]]:
        """The site and the size of each output that has its turn."""
        outputs = self._outputs.values()
        return [(each.site, each.stall.most_bytes) for each in outputs if each.site and not each.active.silent_site]

    def _follow_leads(self) -> None:
        context, now_s = self._context, self._context.now_s
        for active in self._lifecycle.incarnations.active.values():
            if isinstance(stall := active.stall, OutputNotStored) and stall.first_held_cut and active.job.is_live:
                output = self._outputs.setdefault(active.incarnation.id, _Output(active, stall, now_s))
                if output.site and stall.awaited_turn != output.stall.awaited_turn:
                    output.tries[output.site].ended_s, output.site = now_s, None
                output.stall = stall
        for name, output in list(self._outputs.items()):
            if not (output.active.job.is_live and output.active.job.epoch == name.epoch):
                output.left_s = min(output.left_s, now_s)
            if now_s > output.left_s + 2 * context.timing.probe_gap_s:  # by now the stores' figures show it
                del self._outputs[name]
        self._retention.hold_outputs_from({name: each.stall.first_held_cut for name, each in self._outputs.items()})

    def _free_bytes(self) -> dict[str, int]:
        storages = self._replication.storage.items()
        return {site: each.usage.free_bytes for site, each in storages if each.reachable and not each.usage.full}

    def _spare_bytes(self) -> dict[str, int]:
        """An output that no site has measured yet is taken to be like those that wait, as in an array."""
        spare, usual_bytes = self._free_bytes(), min(each.stall.most_bytes for each in self._outputs.values())
        for each in self._replication.active:
            if each.afresh and not (each.durable or each.lost) and (each.size_bytes or not each.trouble):
                self._reserve_copies(spare, each.size_bytes or usual_bytes, each.done or each.sources[:1])
        for site, size_bytes in self._writing():
            self._reserve(spare, site, size_bytes)
        return spare

    def _reserve(self, spare: dict[str, int], site: str, size_bytes: int) -> None:
        spare[site] = spare.get(site, 0) - size_bytes
        self._reserve_copies(spare, size_bytes, [site])

    def _reserve_copies(self, spare: dict[str, int], size_bytes: int, holders: list[str]) -> None:
        """Or two sites could fill up with the first copies of different outputs, of which none would ever count."""
        roomy = [site for site in spare if site not in holders and size_bytes <= spare[site]]
        for site in roomy[: self._context.deployment.copies - len(holders)]:
            spare[site] -= size_bytes

    def _offer_turn(self, output: _Output, spare: dict[str, int]) -> None:
        stall, sites = output.stall, self._worth_trying(output, spare)
        fitting = [site for site in sites if stall.most_bytes <= spare[site]]
        if fitting or (sites and not self._writing()):
            site = output.site = (fitting or sites)[0]
            tries = output.tries.setdefault(site, _Tries(output.since_s))
            tries.count, tries.room_bytes = tries.count + 1, max(tries.room_bytes, spare[site])
            self._reserve(spare, site, stall.most_bytes)
        elif stall.failure and not self._worth_trying(output, self._free_bytes()):
            self._lifecycle.outcomes.stalled(output.active.job, replace(stall, has_tried_all=True))

    def _worth_trying(self, output: _Output, room: dict[str, int]) -> list[str]:
        """The sites at which it has failed least come first, and then its own."""
        timing, stall, untried = self._context.timing, output.stall, _Tries(output.since_s)

        def is_due(tries: _Tries, room_bytes: int) -> bool:
            if room_bytes >= max(stall.least_bytes, MORE_ROOM * tries.room_bytes):
                return True
            if room_bytes >= stall.most_bytes:
                wait_s = doubled(timing.copy_retry_s, tries.count, timing.patience_s)
            else:
                wait_s = doubled(timing.first_withdrawal_s, max(0, tries.count - 1), timing.longest_withdrawal_s)
            return self._context.now_s >= tries.ended_s + wait_s

        due = [site for site, size in room.items() if size > 0 and is_due(output.tries.get(site, untried), size)]
        return sorted(due, key=lambda site: (output.tries.get(site, untried).count, site not in output.active.sites))
