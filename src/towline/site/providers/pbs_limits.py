"""What a PBS queue allows, as `qstat` and `pbsnodes` tell it."""

import math
import re
from collections import Counter
from collections.abc import Mapping

from towline.site.providers import shell
from towline.site.providers.base import QueueError
from towline.site.providers.slurm_limits import Limits

_DEFAULT_KILL_DELAY_S = 10


async def read_limits(env: Mapping[str, str], queue: str | None) -> Limits:
    """Those of `queue`, or else of the default one. Pilots are sized for its commonest kind of node."""

    async def ask(*command: str) -> list[dict[str, str]]:
        blocks = (await shell.run(list(command), env)).check().replace("\n\t", "").strip().split("\n\n")
        return [dict(re.findall(r"(?m)^ +([\w.]+) = (.*)", block)) for block in blocks]

    name, at, server_name = (queue or "").partition("@")
    server = (await ask("qstat", "-B", "-f", *[server_name] * bool(at)))[0]
    if not (name := name or server.get("default_queue", "")):
        raise QueueError("PBS has no default queue")
    queues, waiting = dict[str, dict[str, str]](), [name]
    while waiting:
        if (each := waiting.pop(0)) not in queues:
            queues[each] = (await ask("qstat", "-Q", "-f", each + at + server_name))[0]
            routes = queues[each].get("route_destinations", "").split(",")
            waiting += [route for route in routes if route and "@" not in route]
    # A routing queue runs nothing. A long pilot goes on to the destination that allows it.
    ends = [each for each in queues if "route_destinations" not in queues[each]]
    runner = max(ends, key=lambda each: _wall_s(server | queues[each]), default=name)
    limits = server | queues[name] | queues[runner]
    wall_s = min(_wall_s(limits), _wall_s(queues[name]))
    nodes = await ask("pbsnodes", "-a", *["-s", server_name] * bool(at))
    # A queue that has nodes of its own uses only those.
    usable = [node for node in nodes if node.get("queue") == runner] or [node for node in nodes if "queue" not in node]
    sizes = Counter(filter(None, (shell.parse_count(node.get("resources_available.ncpus", "")) for node in usable)))
    if not sizes:
        raise QueueError(f"PBS lists no node for the queue {name}")
    cores, count = sizes.most_common(1)[0]
    return Limits(
        partition=name,
        cores_per_node=cores,
        nodes=count,
        nodes_per_job=min(count, shell.parse_count(limits.get("resources_max.nodect", "")) or count),
        wall_s=None if wall_s == math.inf else wall_s,
        kill_wait_s=shell.parse_count(limits.get("kill_delay", "")) or _DEFAULT_KILL_DELAY_S,
        grace_s=0,
        grace_signal_is_term=False,
    )


def _wall_s(queue: Mapping[str, str]) -> float:
    return shell.parse_clock_s(queue.get("resources_max.walltime", "")) or math.inf
