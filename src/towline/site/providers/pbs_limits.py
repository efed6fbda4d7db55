"""What a PBS queue allows, as `qstat` and `pbsnodes` tell it."""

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
        blocks = (await shell.run(list(command), env)).check().strip().split("\n\n")
        return [dict(re.findall(r"(?m)^ +([\w.]+) = (.*)", block)) for block in blocks]

    name, at, server_name = (queue or "").partition("@")
    server = (await ask("qstat", "-B", "-f", *[server_name] * bool(at)))[0]
    if not (name := name or server.get("default_queue", "")):
        raise QueueError("PBS has no default queue")
    limits = server | (await ask("qstat", "-Q", "-f", name + at + server_name))[0]
    nodes = await ask("pbsnodes", "-a", *["-s", server_name] * bool(at))
    # A queue that has nodes of its own uses only those.
    usable = [node for node in nodes if node.get("queue") == name] or [node for node in nodes if "queue" not in node]
    sizes = Counter(filter(None, (shell.parse_count(node.get("resources_available.ncpus", "")) for node in usable)))
    if not sizes:
        raise QueueError(f"PBS lists no node for the queue {name}")
    cores, count = sizes.most_common(1)[0]
    return Limits(
        partition=name,
        cores_per_node=cores,
        nodes=count,
        nodes_per_job=min(count, shell.parse_count(limits.get("resources_max.nodect", "")) or count),
        wall_s=shell.parse_clock_s(limits.get("resources_max.walltime", "")),
        kill_wait_s=shell.parse_count(limits.get("kill_delay", "")) or _DEFAULT_KILL_DELAY_S,
        grace_s=0,
        grace_signal_is_term=False,
    )
