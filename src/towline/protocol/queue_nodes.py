"""The nodes that a job's scripts see. They are those that it asked for, wherever its slots really are.

A node is a run of the job's slots, and has the host name of the rank in the first of them. So the names resolve, a
batch script runs on the first node, and no move changes them. In a job that is no batch script, each rank is a node.
"""

import itertools
import re
from collections.abc import Iterable
from typing import NamedTuple

from towline.protocol.jobs import JobSpec
from towline.protocol.levels import Since
from towline.protocol.steps import spans_of

MOST_HOSTS = 1 << 17  # in a list that is expanded
_ENTRY = re.compile(r"(?:[^\s,\[\]]|\[\d{1,9}(?:-\d{1,9})?(?:,\d{1,9}(?:-\d{1,9})?)*\])+", re.ASCII)


class QueueNode(NamedTuple):
    slots: range
    component: int = 0  # of a heterogeneous job: the index in `JobSpec.programs`
    cores_per_slot: int = 1

    @property
    def name(self) -> str:
        return f"rank-{self.slots.start}"

    @property
    def cores(self) -> int:
        return len(self.slots) * self.cores_per_slot


def nodes_of(spec: JobSpec) -> list[QueueNode]:
    nodes, start = [], 0
    for index, (program, size) in enumerate(zip(spec.programs, spec.sizes, strict=True)):
        for count in (program.slots_by_node or [program.ranks]) if spec.batch else [1] * program.ranks:
            nodes.append(QueueNode(range(start, start := start + count), index * spec.batch, size.cores))
    return nodes


def scripts_node(spec: JobSpec, level: int) -> QueueNode | None:
    """The node whose cores a batch script has. Any other script has the cores of its first slot."""
    has_nodes = spec.queue and (spec.programs[0].slots_by_node or spec.queue.node_size != "asked")
    return nodes_of(spec)[0] if has_nodes or (spec.queue and level >= Since.CORES_OF_THE_ONE_NODE) else None


def host_list(nodes: Iterable[QueueNode]) -> str:
    """In Slurm's short form, such as rank-[0-2,8]."""
    spans = spans_of(node.slots.start for node in nodes)
    numbers = ",".join(str(start) if end == start + 1 else f"{start}-{end - 1}" for start, end in spans)
    return f"rank-{numbers}" if numbers.isdecimal() else f"rank-[{numbers}]"


def count_list(counts: Iterable[int]) -> str:
    """In Slurm's short form, such as 4(x2),3."""
    runs = ((count, len(list(run))) for count, run in itertools.groupby(counts))
    return ",".join(f"{count}(x{times})" if times > 1 else str(count) for count, times in runs)


def hosts_in(text: str) -> list[str]:
    """Expands any list in Slurm's short form, such as n[08-10],login. Raises ValueError."""
    if _ENTRY.sub("", text).strip(", \t\n"):
        raise ValueError(f"{text!r} is no list of hosts")
    hosts: list[str] = []
    for entry in _ENTRY.findall(text):
        parts = [_numbers_in(part) if at % 2 else [part] for at, part in enumerate(re.split(r"[\[\]]", entry))]
        hosts += itertools.islice(map("".join, itertools.product(*parts)), MOST_HOSTS + 1)
        if len(hosts) > MOST_HOSTS:
            raise ValueError(f"a list may have {MOST_HOSTS:,} hosts at most")
    return hosts


def _numbers_in(ranges: str) -> list[str]:
    ends = [(each.partition("-")[0], each.rpartition("-")[2]) for each in ranges.split(",")]
    if any(int(first) > int(last) for first, last in ends):
        raise ValueError(f"a range in [{ranges}] runs backwards")
    numbers = (str(each).zfill(len(first)) for first, last in ends for each in range(int(first), int(last) + 1))
    return list(itertools.islice(numbers, MOST_HOSTS + 1))
