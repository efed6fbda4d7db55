"""The site's pilots, judged from three witnesses: their proxies, the queue, and lifelines to their nodes.

- A pilot runs once all its proxies have joined, whatever the queue says or fails to say. If most have, it goes on
  without the rest once the queue says that those have failed, or they are overdue. They count as lost nodes.
- While heartbeats flow, only the queue's explicit word ends it, and not before a kill that it was warned of.
- A silent pilot ends as soon as anything explains the silence, and after `patience_s` if nothing does.
  The coordinator hears of the silence sooner, and moves the jobs that have less to lose than to wait.
- A node fails if its proxy dies, takes no launch, or is silent for `patience_s`. A pilot that is not about to end
  goes on without it, once half of its nodes have been heard to outlive that. A lost node never comes back.
- Silence counts only while the agent `is_trusted`. One that no coordinator leases to may have been replaced, and then
  the pilots that it does not hear are its successor's.
- That a pilot has ended is no proof that its processes have. Only the end of a lifeline is.
"""

from collections.abc import Callable

from msgspec.structs import replace

from towline.protocol.base import Endpoint, PilotId, Refusal
from towline.protocol.causes import PilotEnd
from towline.protocol.deployment import SiteConfig, Timing
from towline.protocol.pilot import RELEASED, Join, Release
from towline.protocol.providers import Listed, PilotRequest
from towline.protocol.site import NodeInfo
from towline.site.events import Cancel, Instruction, NodeKey, Send, TieLifeline
from towline.site.pilot import Node, Pilot

MAX_ENDED = 4096  # kept so that a repeated request is not submitted again
_RELEASE_GRACE_S = 1.0  # for proxies to clean up before the queue kills them


class Pilots:
    def __init__(self, timing: Timing, do: Callable[[Instruction], None], on_change: Callable[[Pilot], None]) -> None:
        self.live: dict[PilotId, Pilot] = {}
        self.ended: dict[PilotId, Pilot] = {}
        self.links: dict[int, NodeKey] = {}
        self.wants_poll = self.is_trusted = False
        self.leaving: dict[PilotId, Pilot] = {}  # they have ended, but the queue may still count them
        self._timing, self._do, self._on_change = timing, do, on_change
        self._to_cancel: dict[PilotId, Pilot] = {}

    def get(self, id: PilotId) -> Pilot | None:
        return self.live.get(id) or self.ended.get(id)

    def node(self, key: NodeKey) -> Node | None:
        pilot = self.get(key[0])
        return pilot.nodes.get(key[1]) if pilot else None

    def add(self, request: PilotRequest, now_s: float) -> Pilot:
        pilot = self.live[request.id] = Pilot(request, now_s, submitted_at_s=now_s)
        return pilot

    def join(self, link: int, join: Join, now_s: float) -> None:
        pilot = self.get(join.pilot) or self.add(PilotRequest(id=join.pilot, nodes=0), now_s)
        node = pilot.nodes.get(join.node)
        if node and node.info.is_lost:
            raise Refusal(f"pilot {pilot.id} has gone on without node {join.node}", RELEASED)
        if node and node.instance != join.instance:
            if node.link is None:
                self.end(pilot, "lost", "the queue started it afresh", now_s)
            raise Refusal(f"another proxy has been node {join.node} of pilot {pilot.id}", RELEASED)
        if pilot.state == "ended" or join.node < 0 or 0 < pilot.request.nodes <= join.node:
            raise Refusal(f"pilot {pilot.id} has ended, or has no node {join.node}", RELEASED)
        node = pilot.nodes.setdefault(join.node, Node(join.instance, join.info, now_s))
        self.note_info(pilot, join.node, join.info)
        if node.link is not None:
            self.links.pop(node.link, None)
        node.link, node.heard_at_s, node.retie_at_s = link, now_s, now_s
        self.links[link] = (pilot.id, join.node)
        if pilot.proxies_began_at_s is None:
            pilot.proxies_began_at_s = now_s - join.up_s
            if pilot.state == "running":  # as this agent remembered it
                self._on_change(pilot)
        if pilot.starting_at_s is None:
            pilot.starting_at_s, pilot.launched_at_s = now_s, now_s - join.up_s
            self.wants_poll = True  # the queue knows the deadline better
        self.wants_poll |= not pilot.request.nodes  # and the size
        if pilot.request.wall_s is not None:
            self._bring_forward(pilot, now_s + pilot.request.wall_s - join.up_s)
        if join.killed_in_s is not None:
            self.warn(pilot, now_s + join.killed_in_s)
        self.start_if_whole(pilot, now_s)

    def note_info(self, pilot: Pilot, index: int, info: NodeInfo) -> None:
        if pilot.nodes[index].info != info and not pilot.nodes[index].info.is_lost:
            pilot.nodes[index].info = info
            if pilot.state == "running":
                self._on_change(pilot)

    def start_if_whole(self, pilot: Pilot, now_s: float) -> None:
        if pilot.state == "queued" and pilot.whole:
            pilot.state, pilot.since_s, pilot.detail = "running", now_s, ""
            self._on_change(pilot)

    def _start_short_if_due(self, pilot: Pilot, now_s: float) -> None:
        """For one that is queued. A proxy that is only slow is waited for, since a gang may need every node."""
        absent = [index for index in range(pilot.request.nodes) if index not in pilot.nodes]
        failed_hosts = pilot.listed.failed_hosts if pilot.listed else []
        is_due = len(failed_hosts) >= len(absent) or self._is_slow_to_start(pilot, now_s)
        is_sound = not self._in_doubt(pilot, now_s) and self._likely_end(pilot, now_s) == "lost"
        if not (0 < 2 * len(absent) < pilot.request.nodes and is_due and is_sound and self.is_trusted):
            return
        other = next(iter(pilot.nodes.values())).info
        for index in absent:
            nowhere = Endpoint(other.endpoint.site, f"unix:/dev/null/{pilot.id}/{index}")
            info = replace(other, endpoint=nowhere, slots=0, fast_address=None, host_name="", ailment=None)
            pilot.nodes[index] = Node("", info, now_s)
        pilot.state, pilot.since_s, pilot.failed_hosts = "running", now_s, failed_hosts
        pilot.detail = pilot.listed.detail if pilot.listed and failed_hosts else "a proxy has never reached the agent"
        self._on_change(pilot)

    def _is_slow_to_start(self, pilot: Pilot, now_s: float) -> bool:
        limit_s = self._timing.slow_start_s + (pilot.listed.setup_s if pilot.listed else 0.0)
        return pilot.starting_at_s is not None and now_s - pilot.starting_at_s > limit_s

    def accept_if_widest(self, pilot: Pilot, site: SiteConfig, now_s: float) -> None:
        """For one that only its proxies have told of. It must be new, since its deadline is only a guess."""
        began_at_s, nodes = pilot.proxies_began_at_s, site.max_nodes_per_pilot
        is_widest = len(pilot.nodes) == nodes and max(pilot.nodes) < nodes
        if is_widest and began_at_s is not None and now_s - began_at_s < self._timing.lease_s:
            pilot.request = PilotRequest(id=pilot.id, nodes=nodes, wall_s=site.wall_limit_s)
            if site.wall_limit_s is not None:
                self._bring_forward(pilot, began_at_s + site.wall_limit_s)
            self.start_if_whole(pilot, now_s)

    def warn(self, pilot: Pilot, kill_at_s: float) -> None:
        if pilot.state != "ended" and (pilot.kill_at_s is None or kill_at_s < pilot.kill_at_s):
            pilot.kill_at_s = kill_at_s
            self._on_change(pilot)

    def _bring_forward(self, pilot: Pilot, deadline_s: float) -> None:
        """Moves the pilot's deadline earlier. Every estimate errs on the late side, so the earliest is the best."""
        if pilot.deadline_s is None or deadline_s < pilot.deadline_s - self._timing.deadline_precision_s:
            pilot.deadline_s = deadline_s
            if pilot.state == "running":
                self._on_change(pilot)

    def hang_up(self, link: int) -> None:
        if (key := self.links.pop(link, None)) and (node := self.node(key)):
            node.link = None

    def heard(self, key: NodeKey, pilot: Pilot, now_s: float) -> None:
        node = pilot.nodes[key[1]]
        node.heard_at_s = pilot.seen_at_s = now_s
        if not (node.has_lifeline or node.dead) and now_s >= node.retie_at_s:
            node.has_lifeline = True
            self._do(TieLifeline(key, node.info.endpoint, node.instance))

    def lifeline_ended(self, key: NodeKey, died: bool, now_s: float) -> None:
        pilot, node = self.get(key[0]), self.node(key)
        if not pilot or not node:
            return
        node.has_lifeline, node.dead = False, died
        node.retie_at_s = now_s + node.retie_gap_s
        node.retie_gap_s = min(2 * node.retie_gap_s + self._timing.first_agent_retry_s, self._timing.patience_s)
        if died:
            self.fail_node(pilot, key[1], f"the proxy of node {key[1]} has ended", now_s)

    def is_written_off(self, key: NodeKey) -> bool:
        """Whether the node's proxy, and so each of its ranks, is proven dead, and the pilot's news tells of a loss.

        The coordinator must hear of the loss before it hears that ranks are gone, or it might blame their program.
        """
        pilot, node = self.get(key[0]), self.node(key)
        return bool(pilot and node and node.dead and (pilot.state == "ended" or node.info.is_lost))

    def fail_node(self, pilot: Pilot, index: int, why: str, now_s: float) -> None:
        if pilot.state != "ended" and index in pilot.kept_nodes:
            pilot.nodes[index].fail(why, now_s)
            self._judge(pilot, now_s)

    def listed(self, pilot: Pilot, listed: Listed, asked_at_s: float, now_s: float) -> None:
        pilot.listed, pilot.misses = listed, 0
        if listed.state == "queued":
            pilot.seen_queued_at_s = asked_at_s
        if is_stranger := not pilot.request.nodes:
            pilot.request = PilotRequest(id=pilot.id, nodes=listed.nodes)
            if listed.state == "queued":  # a pilot that is starting would be cancelled as a surplus request
                self._on_change(pilot)
        if listed.state == "running":
            pilot.seen_at_s = max(pilot.seen_at_s or asked_at_s, asked_at_s)
            if pilot.starting_at_s is None:
                pilot.starting_at_s = now_s
                pilot.launched_at_s = max(pilot.submitted_at_s, pilot.seen_queued_at_s)
                if pilot.state == "queued" and not is_stranger:
                    self._on_change(pilot)
            if listed.ends_in_s is not None:
                self._bring_forward(pilot, asked_at_s + listed.ends_in_s)
        elif listed.state == "queued" and pilot.state == "queued" and listed.detail != pilot.detail:
            pilot.detail = listed.detail
            self._on_change(pilot)
        if listed.state != "ended":
            self.start_if_whole(pilot, now_s)
        self._judge(pilot, now_s)

    def review(self, now_s: float) -> None:
        for pilot in list(self.live.values()):
            self._judge(pilot, now_s)
        for pilot in list(self._to_cancel.values()):
            self._cancel_when_clean(pilot, now_s)

    def _judge(self, pilot: Pilot, now_s: float) -> None:
        timing = self._timing
        if pilot.state == "queued" and pilot.nodes and not (pilot.listed and pilot.listed.state == "ended"):
            self._start_short_if_due(pilot, now_s)
        for index, node in pilot.kept_nodes.items() if self.is_trusted else ():
            if (silence_s := now_s - node.heard_at_s) > max(timing.patience_s, timing.quiet_proxy_s):
                node.fail(f"the proxy of node {index} has been silent for {silence_s:.0f} s", node.heard_at_s)
        failed = [node for node in pilot.kept_nodes.values() if node.failure]
        quiet = not pilot.nodes or pilot.silence_s(now_s) > timing.quiet_proxy_s
        in_grace = pilot.kill_at_s is not None and now_s < pilot.kill_at_s and bool(pilot.links)
        ends_at_s = pilot.deadline_s if pilot.kill_at_s is None else pilot.kill_at_s
        if pilot.listed and pilot.listed.state == "ended" and not in_grace:
            detail = pilot.listed.detail or "the queue says that it has ended"
        elif pilot.misses >= 2 and quiet and (pilot.listed or pilot.nodes):
            detail = "it vanished from the queue"
        elif pilot.nodes and quiet and ends_at_s is not None and now_s > ends_at_s:
            detail = "it fell silent when its time was up"
        elif failed and not self._may_outlive_failures(pilot, now_s):
            detail = min(failed, key=lambda node: node.failed_at_s).failure
            suspects = [pilot.nodes[index] for index in self._in_doubt(pilot, now_s)]
            is_few = len(suspects) <= max(1, len(pilot.nodes) // 2) and not any(node.dead for node in failed)
            pilot.blame(suspects if is_few else [])
        elif self.is_trusted and pilot.state == "queued" and self._is_slow_to_start(pilot, now_s):
            detail = (
                f"it started, but only {len(pilot.nodes)} of its proxies reached the agent."
                " The others may have no route to it, or run another release of Towline"
            )
        else:
            self.wants_poll |= bool(failed or (quiet and pilot.nodes))
            for node in failed:
                self._lose_if_outlived(pilot, node)
            if pilot.state == "running" and pilot.quiet_nodes != (in_doubt := self._in_doubt(pilot, now_s)):
                pilot.quiet_nodes = in_doubt
                self._on_change(pilot)
            return
        self.end(pilot, self._likely_end(pilot, now_s), detail, now_s)

    def _in_doubt(self, pilot: Pilot, now_s: float) -> list[int]:
        since_s = now_s - self._timing.quiet_proxy_s
        return sorted(index for index, node in pilot.kept_nodes.items() if node.failure or node.heard_at_s < since_s)

    def _may_outlive_failures(self, pilot: Pilot, now_s: float) -> bool:
        """What strikes most of its nodes together is the pilot's own end."""
        kept, in_doubt = pilot.kept_nodes, set(self._in_doubt(pilot, now_s))
        sound = [node for index, node in kept.items() if index not in in_doubt and node.link is not None]
        return pilot.state == "running" and self._likely_end(pilot, now_s) == "lost" and 2 * len(sound) >= len(kept)

    def _lose_if_outlived(self, pilot: Pilot, node: Node) -> None:
        """A queue kills a pilot's proxies one by one, so the others must have sent a heartbeat well afterwards."""
        kept, since_s = pilot.kept_nodes.values(), node.failed_at_s + self._timing.proxy_renewal_s
        if 2 * sum(not each.failure and each.heard_at_s > since_s for each in kept) >= len(kept):
            node.info, pilot.detail = replace(node.info, slots=0, ailment=None), node.failure
            pilot.blame([node])
            if node.link is not None:
                self._do(Send(node.link, Release()))
            self._on_change(pilot)

    def _likely_end(self, pilot: Pilot, now_s: float) -> PilotEnd:
        return pilot.likely_end(now_s, slack_s=self._timing.deadline_slack_s)

    def end(self, pilot: Pilot, end: PilotEnd, detail: str, now_s: float) -> None:
        if self.live.pop(pilot.id, None) is None:
            return
        pilot.state, pilot.since_s, pilot.end, pilot.detail = "ended", now_s, end, detail
        self.ended[pilot.id] = pilot
        if len(self.ended) > MAX_ENDED:
            for link in self.ended.pop(next(iter(self.ended))).links:
                del self.links[link]
        for link in pilot.links:
            self._do(Send(link, Release()))
        if pilot.submission != "due" and (end != "refused" or pilot.listed):
            self._to_cancel[pilot.id] = self.leaving[pilot.id] = pilot
            self._cancel_when_clean(pilot, now_s)
        self._on_change(pilot)

    def _cancel_when_clean(self, pilot: Pilot, now_s: float) -> None:
        if pilot.submission != "under_way" and (not pilot.links or now_s - pilot.since_s > _RELEASE_GRACE_S):
            del self._to_cancel[pilot.id]
            self._do(Cancel(pilot.id))

    def still_listed(self, pilot: Pilot) -> None:
        """The queue still holds a pilot that has ended."""
        self._to_cancel[pilot.id] = self.leaving[pilot.id] = pilot

    def note_listing(self, listed: set[PilotId], asked_at_s: float) -> None:
        """`listed`: those that the queue still held when it was asked."""
        for id, pilot in list(self.leaving.items()):
            if id not in listed and id not in self._to_cancel and pilot.submitted_at_s < asked_at_s:
                del self.leaving[id]

    def excuse_silence(self, now_s: float) -> None:
        """Restarts every node's silence, because it was the agent that was not listening."""
        for pilot in self.live.values():
            for node in pilot.nodes.values():
                node.heard_at_s = now_s
