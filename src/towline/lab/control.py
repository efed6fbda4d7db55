"""What can be asked of a running lab, over its control socket: one line of JSON each way."""

from typing import Literal, get_args

import msgspec

from towline.protocol.base import Message, Record
from towline.sim.trace import Count, FaultKind, Positive

DaemonFault = Literal[
    "kill",
    "lose_host",
    "freeze",
    "wipe",
    "copy_disk",
    "rewind",
    "disk_full",
    "disk_damaged",
    "disk_unreadable",
    "disk_slow",
    "disk_hung",
]
PilotFault = Literal["expire_pilot", "preempt_pilot", "kill_pilot", "crash_pilot", "outlive_kill", "isolate_pilot"]
NodeFault = Literal["node_disk_full", "node_no_store", "node_slow", "rank_stopped"]
QueueFault = Literal["queue_hides", "submit_times_out"]
StrikeKind = Literal[FaultKind, DaemonFault, PilotFault, NodeFault, QueueFault]
STRIKE_KINDS: tuple[str, ...] = get_args(StrikeKind)


class Strike(Message, kw_only=True, forbid_unknown_fields=True):
    """A fault, now. It lasts for `duration_s`, or without one until Heal. docs/lab.md lists the kinds."""

    kind: StrikeKind
    duration_s: float | None = None
    site: str = ""
    daemon: str = ""
    pilot: str = ""
    pilots: Count | None = None  # how many to pick at random, if none is named
    node: str = ""  # a host name. Default: any node of the pilot
    factor: Positive | None = None
    source: str = ""
    to: str = ""
    one_way: bool = False
    offset_s: float | None = None


class Heal(Message):
    """Ends every fault that holds."""


class Begin(Message):
    """Starts the trace's clock."""

    members: bool = False


class Look(Message):
    pass


class Enter(Message):
    """For a way to run commands on a machine: a site's `login`, a spare `node` of it, or any by its name."""

    site: str
    machine: str = "login"
    confined: bool = False  # see only what the site's own processes see, rather than the host's files


Request = Strike | Heal | Begin | Look | Enter


class LabPilot(Record):
    id: str
    site: str
    state: Literal["queued", "running", "ended"]
    nodes: int
    ends_in_s: float | None
    ending: str | None  # how the pilot will end, once that is settled
    processes: int


class LabDaemon(Record):
    name: str
    listens: bool
    unexpected_exits: int


class LabState(Record):
    now_s: float
    pilots: list[LabPilot]
    daemons: list[LabDaemon]
    faults: list[str]


class Doorway(Record):
    pid: int  # inside the lab, of a process that waits on the machine
    address: str


class Reply(Record):
    error: str | None = None
    body: msgspec.Raw = msgspec.Raw(b"null")
