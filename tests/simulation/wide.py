"""Sites of five store servers, some of them slow, with limits so low that tiny cuts take the ways of large ones."""

import asyncio
import functools
from typing import TYPE_CHECKING

from tests.simulation.kernel import Host
from tests.simulation.links import pause
from towline.pilot.node import sharing
from towline.store import reader, streams, writer

if TYPE_CHECKING:
    from tests.simulation.world import World

SERVERS = 5
LIMITS: list[tuple[object, str, object]] = [
    (writer, "_FULL_BYTES", 20),  # so each page is a block
    (writer, "_LEAST_SOUGHT_BYTES", 100),
    (streams, "_WIDTHS", {0: 2, 100: 3}),
    (streams, "_LEAST_BYTES", 1),
    (streams, "BULK_BYTES", 30),
    (streams, "_TELLING_BYTES", 1),
    (reader, "_LEAST_SHARED_BYTES", 1),
    (reader, "_LEAST_BROUGHT", 1),
    (sharing, "_PIECE_BYTES", 100),
]


@functools.cache
def usual_limits() -> list[tuple[object, str, object]]:
    return [(module, name, getattr(module, name)) for module, name, _ in LIMITS]


async def take_a_write(world: "World", host: Host) -> None:
    """During the storm a site's first server is slow, and now and then another is too."""
    draw = world.kernel.random
    is_slow = world.stormy and (host.name.endswith("-0") or world.kernel.chance(0.05))
    try:
        await pause(host, draw.expovariate(0.5 if is_slow else 50))
    except asyncio.CancelledError:  # mostly because another server has overtaken it
        world.broken_off_writes += 1
        raise
