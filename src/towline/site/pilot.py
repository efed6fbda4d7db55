"""What an agent knows of one pilot and its nodes."""

from dataclasses import dataclass, field
from typing import Literal

from msgspec import UNSET
from msgspec.structs import replace

from towline.protocol.causes import PilotEnd
from towline.protocol.providers import Listed, PilotRequest
from towline.protocol.site import NodeInfo, PilotNews
from towline.site.saved_state import KnownNode, KnownPilot


@dataclass
class Node:
    instance: str
    info: NodeInfo
    heard_at_s: float
    link: int | None = None
    has_lifeline: bool = False  # or one is being tied
    retie_at_s: float = 0.0
    retie_gap_s: float = 0.0
    dead: bool = False
    failure: str = ""  # why it cannot go on
    failed_at_s: float = 0.0

    def fail(self, why: str, at_s: float) -> None:
        if not self.failure:
            self.failure, self.failed_at_s = why, at_s


@dataclass
class Pilot:
    request: PilotRequest  # `nodes` is 0 while only a proxy has told of it
    since_s: float
    state: Literal["queued", "running", "ended"] = "queued"
    # `unsure`: it may be in the queue, so it is looked for before it is submitted (again).
    submission: Literal["due", "under_way", "unsure", "accepted"] = "accepted"
    submitted_at_s: float = 0.0
    nodes: dict[int, Node] = field(default_factory=dict)
    listed: Listed | None = None  # the queue's last word; None if it has never shown the pilot
    misses: int = 0  # polls in a row that should have shown it
    seen_queued_at_s: float = 0.0
    launched_at_s: float | None = None  # the earliest that the site can have begun to charge for it
    proxies_began_at_s: float | None = None  # by their own word, which a restart of the agent does not change
    seen_at_s: float | None = None  # when a proxy or the queue last showed that it ran
    starting_at_s: float | None = None
    deadline_s: float | None = None
    kill_at_s: float | None = None  # once warned
    quiet_nodes: list[int] = field(default_factory=list)  # as last reported
    end: PilotEnd | None = None
    detail: str = ""
    most_nodes: int | None = None  # these two are as in PilotNews, if it was refused before the queue listed it
    least_nodes: int | None = None
    failed_hosts: list[str] = field(default_factory=list)  # as in PilotNews, beside those that the queue names

    @property
    def id(self) -> str:
        return self.request.id

    @property
    def links(self) -> list[int]:
        return [node.link for node in self.nodes.values() if node.link is not None]

    @property
    def whole(self) -> bool:
        return self.request.nodes > 0 and all(index in self.nodes for index in range(self.request.nodes))

    @property
    def kept_nodes(self) -> dict[int, Node]:
        return {index: node for index, node in self.nodes.items() if not node.info.is_lost}

    def silence_s(self, now_s: float) -> float:
        """That of the quietest node that it has not lost."""
        return max((now_s - node.heard_at_s for node in self.kept_nodes.values()), default=0.0)

    def blame(self, nodes: list[Node]) -> None:
        """A proxy that has ended shows nothing against its host, since anyone may have killed it."""
        hosts = (node.info.host_name for node in nodes if node.info.host_name and not node.dead)
        self.failed_hosts = list(dict.fromkeys([*self.failed_hosts, *hosts]))

    def likely_end(self, now_s: float, slack_s: float) -> PilotEnd:
        if self.listed and self.listed.end:
            return self.listed.end
        if self.deadline_s is not None and now_s >= self.deadline_s - slack_s:
            return "expired"
        return "lost" if self.kill_at_s is None else "preempted"

    def news(self, now_s: float) -> PilotNews:
        running = self.state == "running"
        ends_at_s = self.deadline_s if self.kill_at_s is None else self.kill_at_s
        if self.kill_at_s is not None and self.deadline_s is not None and now_s < self.deadline_s:
            ends_at_s = min(self.kill_at_s, self.deadline_s)  # a notice never extends a wall limit
        return PilotNews(
            id=self.id,
            state=self.state,
            node_count=self.request.nodes,
            nodes=[self.nodes[index].info for index in range(self.request.nodes)] if running else [],
            age_s=now_s - self.since_s,
            launched_ago_s=None if self.launched_at_s is None else now_s - self.launched_at_s,
            proxies_up_s=None if self.proxies_began_at_s is None else now_s - self.proxies_began_at_s,
            ends_in_s=max(0.0, ends_at_s - now_s) if running and ends_at_s is not None else None,
            warned=self.kill_at_s is not None,
            silent_for_s=self.silence_s(now_s) if self.quiet_nodes else None,
            silent_nodes=self.quiet_nodes if 0 < len(self.quiet_nodes) < len(self.kept_nodes) else UNSET,
            end=self.end,
            seen_ago_s=now_s - self.seen_at_s if self.end and self.seen_at_s is not None else None,
            most_nodes=self.listed.most_nodes if self.listed else self.most_nodes,
            least_nodes=self.listed.least_nodes if self.listed else self.least_nodes,
            is_held=self.state == "queued" and bool(self.listed and self.listed.is_held),
            failed_hosts=self.failed_hosts or (self.listed.failed_hosts if self.listed and self.end else []),
            detail=self.detail,
        )

    def known(self, cpus: dict[tuple[str, ...], int]) -> KnownPilot:
        """Adds its nodes' CPUs to `cpus`."""
        nodes = [self.nodes[index] for index in range(self.request.nodes)] if self.state == "running" else []
        return KnownPilot(
            request=replace(self.request, exclude=[]) if self.submission == "accepted" else self.request,
            nodes=[
                KnownNode(
                    instance=node.instance,
                    endpoint=node.info.endpoint,
                    slots=node.info.slots,
                    memory_bytes=node.info.memory_bytes,
                    cpu=cpus.setdefault(tuple(node.info.cpu_flags), len(cpus)),
                    host_name=node.info.host_name,
                    ailment=node.info.ailment,
                )
                for node in nodes
            ],
        )

    @classmethod
    def recall(cls, known: KnownPilot, cpus: list[list[str]], now_s: float) -> "Pilot":
        pilot = cls(known.request, now_s, submitted_at_s=now_s)
        for index, node in enumerate(known.nodes):
            info = NodeInfo(
                endpoint=node.endpoint,
                slots=node.slots,
                memory_bytes=node.memory_bytes,
                cpu_flags=cpus[node.cpu],
                host_name=node.host_name,
                ailment=node.ailment,
            )
            pilot.nodes[index] = Node(node.instance, info, now_s)
        if pilot.whole:
            pilot.state = "running"
        else:
            pilot.submission = "unsure"
        return pilot
