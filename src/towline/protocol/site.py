"""The one connection between a site's agent and the leading coordinator.

The agent dials, calls SiteHello, and from then on calls RenewLease and sends SiteNews. The coordinator sends
SiteOrders. An agent remembers the highest term that it has seen, and each job's highest epoch, and refuses less.
"""

import math
from collections.abc import Iterable
from typing import Literal

import msgspec

from towline.protocol.base import Endpoint, Incarnation, JobId, Message, PilotId, Record
from towline.protocol.causes import PilotEnd
from towline.protocol.orders import Order, Report

FENCE_REMEDY = (
    "have user namespaces allowed there, or put `users_trust_each_other = true` at the top of deployment.toml"
)
UNMASKED = "no_cpuid_fault"  # among `cpu_flags`: the node cannot hide its features from a program


class Ailment(msgspec.Struct, frozen=True):
    """What a proxy's check has found wrong with its own node."""

    kind: Literal["disk", "hung", "file", "fork", "store"]
    text: str
    site: str = ""  # whose stores it cannot reach


class NodeInfo(Record):
    endpoint: Endpoint
    slots: int  # 0 once its pilot has lost it
    memory_bytes: int = 0
    cpu_flags: list[str] = []
    cores: int = 0  # the physical cores that the proxy may use
    fast_address: str | None = None  # a second place where the proxy listens, on a network that only nodes share
    works_in_memory: bool = False  # its `node_path` is RAM
    why_no_fence: str = ""  # what keeps it from taking a launch that `is_fenced`, if anything does
    follows_raw_calls: bool = True  # its kernel lets the proxy see system calls that bypass the C library
    host_name: str = ""  # as the site's queue knows the node
    ailment: Ailment | None = None
    network: str = "tcp"  # or the libfabric provider that has passed the proxy's check
    why_network: str = ""  # how that was chosen, for `sites` and `doctor`
    network_spans_pilots: bool = True  # that provider reaches the nodes of the site's other pilots

    @property
    def is_lost(self) -> bool:
        return not self.slots


def cannot_fence(nodes: Iterable[NodeInfo]) -> str:
    """Why these nodes take no job of a deployment with several users, and the remedy. Empty if they do."""
    why = next((node.why_no_fence for node in nodes if node.why_no_fence), "")
    return why and f"its nodes cannot keep one user's job from another's data ({why}): {FENCE_REMEDY}"


class PilotNews(Record):
    """A pilot's whole state. It is `running` once the proxies of all its nodes have joined.

    A node that it loses keeps its place in `nodes`, and `detail` says what became of the last.
    """

    id: PilotId
    state: Literal["queued", "running", "ended"]
    node_count: int
    nodes: list[NodeInfo] = []
    age_s: float = 0.0  # since it entered this state
    launched_ago_s: float | None = None  # since the site began to charge for its nodes, joined or not
    proxies_up_s: float | None = None  # how long ago one of its proxies began, once one has joined this agent
    ends_in_s: float | None = None  # until its wall limit or, once warned, its kill
    warned: bool = False
    silent_for_s: float | None = None  # how long one of its proxies has been silent, if so long that it may be dead
    silent_nodes: list[int] | msgspec.UnsetType = msgspec.UNSET  # which, unless all are. It is never stored
    end: PilotEnd | None = None
    seen_ago_s: float | None = None  # once it has ended: since this agent last saw it run, if it ever did
    most_nodes: int | None = None  # it was refused for its size, and a request for no more than these may start
    least_nodes: int | None = None  # or one for at least these
    is_held: bool = False  # it waits until a person releases it
    failed_hosts: list[str] = []  # the proxies of these nodes failed, while others might not have
    detail: str = ""


REPLACED = "replaced"  # the code with which an agent is refused if another has taken its place


class SiteHello(Message):
    """-> Welcome. Holds the agent's whole state: a pilot that is not listed is unknown to it."""

    pilots: list[PilotNews]
    incarnations: list[Incarnation]  # those that may have ranks here
    reports: list[Report]
    highest_term: int
    highest_epochs: dict[JobId, int]
    highest_promise: int = 0  # the highest `promise` of any SiteLease that it has had
    obeyed: tuple[int, int] = (0, 0)  # the term and revision of the newest SiteOrders
    heard_all: bool = False  # every proxy of every pilot that it or the queue knows of has joined
    records_id: str = ""  # of any SiteLease that it has had
    was_leased: bool = False  # this process has a lease that has not run out, so `highest_promise` is recent
    address: str = ""  # at which it listens
    spent_slot_s: float = 0.0  # of the last SiteLease that it has had
    spent_until_at: float = 0.0  # likewise
    # Since pilots last ran before this agent began: see `host/sightings.py`.
    seen_ago_s: dict[PilotId, float] = {}
    home: str = ""  # the path of the deployment's home on its host


class Welcome(Record):
    term: int
    longest_lease_s: float = 0.0  # that may have been granted to an earlier agent, whose `lease_s` may have differed
    has_rival: bool = False  # an agent on another host may have been leased to under the same name


class RenewLease(Message):
    """-> SiteLease. The lease counts from when this was sent."""


class SiteLease(Record):
    term: int
    lease_s: float
    incarnations: list[Incarnation]  # all that may run at this site
    nodes: list[list[tuple[PilotId, int]]]  # for each of those, the only nodes on which it may: (pilot, index)
    unbroken_only: bool = False  # renew only the incarnations whose lease at this site has not ended yet
    # The records' revision when the lease was granted. The lease also covers a Launch of a later revision.
    revision: int | None = None
    promise: int = 0  # the newest revision that users were told of and that must never be lost
    budget_left_slot_s: float = math.inf  # see `site/budget.py`
    spent_slot_s: float = 0.0  # of that budget
    spent_until_at: float = 0.0  # the leader's Unix time, until which that sum counts the pilots that run
    records_id: str = ""  # see `coordinator/state/identity.py`
    homes: list[str] = []  # of all the deployment's hosts, for fences to hide. Sites may share a file system


class LimitsCheck(Record):
    """How a site's settings compare with what its queue allows."""

    verdict: Literal["ok", "warn", "fail"]
    text: str
    remedy: str = ""


class SiteNews(Message):
    pilots: list[PilotNews] = []
    reports: list[Report] = []
    problem: str | None = None  # what is wrong with the site's queue at present
    limits: LimitsCheck | None = None  # once after each greeting, if the queue tells its limits


class RequestPilot(Message):
    id: PilotId
    nodes: int
    wall_s: float | None
    exclude: list[str] = []  # as in PilotRequest


class ReleasePilot(Message):
    """Cancels the pilot whether it is queued or running."""

    id: PilotId


class SiteOrders(Message):
    term: int
    orders: list[RequestPilot | ReleasePilot | Order]
    revision: int = 0  # the revision of the records from which the orders follow
    promise: int = 0  # as in SiteLease. It is sent as soon as it is made, with no orders


class SaveWork(Message):
    """From `towline down`, with the agent's credential, on a connection of its own. -> dict[JobId, Saving]

    Asks for a checkpoint of each job on these pilots of the agent's site, as `towline checkpoint` does, and of each
    stopped job whose newest cut is in that site's stores.
    """

    pilots: list[PilotId]
    asked_for: list[JobId] | None = None  # the jobs of the first answer. With these, it only asks how far they are


class Saving(Record):
    failed_saves: int  # as in JobStatus: if it rises, the work was lost
    is_unsaved: bool
    is_being_copied: bool  # to a second site, and that has not been stuck for `patience_s`


class Watch(Message):
    """From one of a site's agents to another. -> AgentView"""

    seen: str = ""  # the `stamp` of the saved state that the caller has


class AgentView(Record):
    """Of two agents that act, the one with the higher `takeovers` goes on."""

    acting: bool
    takeovers: int
    stamp: str = ""
    memory: bytes | None = None  # what the acting agent last saved, unless the caller has seen it
