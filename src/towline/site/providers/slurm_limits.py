"""What a Slurm partition allows, as `sinfo` and `scontrol` tell it."""

import contextlib
import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from towline.protocol.deployment import SiteConfig
from towline.protocol.providers import SlurmConfig
from towline.protocol.site import LimitsCheck
from towline.site.providers import shell
from towline.site.providers.base import QueueError


@dataclass(frozen=True)
class Limits:
    partition: str
    cores_per_node: int  # of its smallest node
    nodes: int
    nodes_per_job: int
    wall_s: float | None
    kill_wait_s: int
    grace_s: int | None  # from the first signal of a preemption; None if it is a QOS's that cannot be read
    grace_signal_is_term: bool
    has_own_qos: bool = False
    least_nodes: int = 1


async def read_limits(env: Mapping[str, str], partition: str | None, qos: str | None = None) -> Limits:
    """The limits of the first partition in the list `partition`, or else of the default partition."""

    async def ask(*command: str) -> str:
        return (await shell.run(list(command), env)).check()

    partitions = [
        dict(re.findall(r"(\w+)=(\S*)", line))
        for line in (await ask("scontrol", "--all", "-o", "show", "partition")).splitlines()
    ]
    name = partition and partition.split(",")[0]
    found = next(
        (each for each in partitions if (each.get("PartitionName") == name if name else each.get("Default") == "YES")),
        None,
    )
    if found is None:
        names = ", ".join(each.get("PartitionName", "") for each in partitions)
        raise QueueError(f"Slurm has no {f'partition {name}' if name else 'default partition'}; it has {names}")
    shapes = await ask("sinfo", "--noheader", "--exact", f"--partition={found['PartitionName']}", "--format=%X %Y")
    cores = [int(sockets) * int(cores) for sockets, cores in re.findall(r"(\d+) (\d+)", shapes)]
    with contextlib.suppress(QueueError):  # some centres hide their nodes
        cores += _usable_cores(await ask("scontrol", "--all", "-o", "show", "node", found.get("Nodes", "")), found)
    total_cpus, nodes = (shell.parse_count(found.get(key, "")) or 0 for key in ("TotalCPUs", "TotalNodes"))
    if not cores and total_cpus >= nodes > 0:  # Slurm shows no cloud node while it is powered down
        cores = [total_cpus // nodes]
    config = await ask("scontrol", "show", "config")
    kill_wait = re.search(r"(?m)^KillWait\s*= (\d+)", config)
    if not (cores and kill_wait and nodes):
        raise QueueError(f"cannot read the limits of the partition {found['PartitionName']}")
    is_preemptible = found.get("PreemptMode", "OFF") != "OFF"
    grace_s: int | None = (shell.parse_count(found.get("GraceTime", "")) or 0) if is_preemptible else 0
    if is_preemptible and "preempt/qos" in config:
        grace_s = await _grace_of_qos_s(env, qos) if qos else None
    return Limits(
        partition=found["PartitionName"],
        cores_per_node=min(cores),
        nodes=nodes,
        nodes_per_job=min(nodes, shell.parse_count(found.get("MaxNodes", "")) or nodes),
        wall_s=shell.parse_clock_s(found.get("MaxTime", "")),
        kill_wait_s=int(kill_wait[1]),
        grace_s=grace_s,
        grace_signal_is_term="send_user_signal" not in config,
        has_own_qos=found.get("QoS", "N/A") != "N/A",
        least_nodes=shell.parse_count(found.get("MinNodes", "")) or 1,
    )


def _usable_cores(nodes: str, partition: Mapping[str, str]) -> Iterator[int]:
    """For each node: its cores but for those of the system, within what the partition may use of it."""
    most_cpus = shell.parse_count(partition.get("MaxCPUsPerNode", ""))
    for line in nodes.splitlines():
        node = {key: int(value) for key, value in re.findall(r"(\w+)=(\d{1,9})(?= |$)", line)}
        if cores := node.get("Sockets", 0) * node.get("CoresPerSocket", 0):
            threads = node.get("ThreadsPerCore") or 1
            within = (cpus // threads for cpus in (node.get("CPUEfctv"), most_cpus) if cpus)
            yield max(1, min([cores - node.get("CoreSpecCount", 0), *within]))


async def _grace_of_qos_s(env: Mapping[str, str], qos: str) -> int | None:
    try:
        said = await shell.run(["sacctmgr", "-nP", "show", "qos", f"name={qos}", "format=gracetime"], env)
        grace_s = shell.parse_clock_s(said.check().strip())
    except QueueError:
        return None
    return None if grace_s is None else int(grace_s)


def compare(site: SiteConfig, provider: SlurmConfig, limits: Limits) -> LimitsCheck:
    edits: dict[str, object] = {}
    if site.slots_per_node > limits.cores_per_node:
        edits["slots_per_node"] = limits.cores_per_node
    if site.max_nodes_per_pilot > limits.nodes_per_job:
        edits["max_nodes_per_pilot"] = limits.nodes_per_job
    if site.node_limit > limits.nodes:
        edits["node_limit"] = limits.nodes
    too_few = [key for key in ("max_nodes_per_pilot", "node_limit") if getattr(site, key) < limits.least_nodes]
    edits |= dict.fromkeys(too_few, limits.least_nodes)
    if limits.wall_s and (site.wall_limit_s or 0) > limits.wall_s:
        edits["wall_limit_s"] = int(limits.wall_s)
    if site.kill_after_term_s != limits.kill_wait_s:
        edits["kill_after_term_s"] = limits.kill_wait_s
    if limits.grace_s not in (None, site.notice_s):
        edits["notice_s"] = limits.grace_s
    remedies = [f"{key} = {value}" for key, value in edits.items()]
    if limits.grace_s and limits.grace_signal_is_term and provider.notice_signal != "TERM":
        remedies.append('notice_signal = "TERM" in the provider')
    if not remedies:
        return LimitsCheck(verdict="ok", text=f"the settings suit the partition {limits.partition}")
    return LimitsCheck(
        verdict="fail" if "slots_per_node" in edits or too_few else "warn",
        text=f"the settings do not match the partition {limits.partition}",
        remedy=f"set {', '.join(remedies)}. Then `towline apply`, or by hand `export`, copy and restart each site",
    )


def seconds_per_call(config: str) -> float:
    """In the long run, by the limit that a centre can set for each user since 23.02. `config` is scontrol's."""
    line = re.search(r"(?m)^SlurmctldParameters\s*= (.*)", config)
    given = dict(each.strip().partition("=")[::2] for each in line[1].lower().split(",")) if line else {}
    period_s, calls = (shell.parse_count(given.get(name, "")) for name in ("rl_refill_period", "rl_refill_rate"))
    return (period_s or 1) / (calls or 2) if "rl_enable" in given else 0.0
