"""Turns the nodes' measurements into a job's profile and its pace."""

import asyncio
import heapq
from collections.abc import Callable, Sequence

from towline.pilot.lead.gang import Gang
from towline.protocol.base import Incarnation
from towline.protocol.gang import MeasurePace, Usage
from towline.protocol.orders import NodePace, Paced, Profile, Report

PAIRS_PER_RANK = 6  # as many as a node reports for each, or a component that trades less would be left with none
LEAST_COMPUTING = 1e-4
FIRST_PACE_S = 2.0


async def report_paces(nodes: Gang, report: Callable[[Report], None]) -> None:
    gap_s = FIRST_PACE_S
    while True:
        await asyncio.sleep(gap_s)
        paces = await nodes.ask_all(MeasurePace(), NodePace)
        report(Paced(incarnation=nodes.launch.incarnation, span_s=gap_s, nodes=paces))
        gap_s = min(1.5 * gap_s, nodes.own.context.home.deployment.timing.pace_gap_s)


def profile_of(incarnation: Incarnation, ranks: int, usages: Sequence[Usage], elapsed_s: float) -> Profile:
    """The rank that waits least sets the pace. One that mostly waits, as an output server does, says nothing of it."""
    busiest = min(usages, key=lambda usage: (not usage.sent_bytes, usage.waited_s))  # a step may leave nodes idle
    computed_s = max(elapsed_s - busiest.waited_s, elapsed_s * LEAST_COMPUTING)
    pairs = (pair for usage in usages for pair in usage.pairs)
    return Profile(
        incarnation=incarnation,
        exchanges_per_s=busiest.exchanges / computed_s,
        computing_share=computed_s / elapsed_s,
        sent_bytes_s=sum(usage.sent_bytes for usage in usages) / computed_s,
        cross_site_bytes_s=sum(usage.cross_site_bytes for usage in usages) / computed_s,
        state_bytes=sum(usage.resident_bytes for usage in usages),
        pairs=heapq.nlargest(PAIRS_PER_RANK * ranks, pairs, key=lambda pair: pair[2]),
    )
