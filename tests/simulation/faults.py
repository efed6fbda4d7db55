"""What can go wrong. Each fault picks its own victim, and mends by itself."""

import errno
import functools
import signal
from collections.abc import Callable
from typing import TYPE_CHECKING

from tests.simulation.agents import Agent
from tests.simulation.disks import flip_a_bit
from tests.simulation.kernel import Host
from tests.simulation.nodes import Node
from tests.simulation.queues import Allocation, Queue
from tests.simulation.replicas import ControlStore
from tests.simulation.stores import StoreServer
from tests.simulation.users import Admin
from towline.protocol.api import Drain, Steer
from towline.site.saved_state import SavedState

if TYPE_CHECKING:
    from tests.simulation.world import World

MAX_RANKS_KILLED = 2
LONE_DISK_FAULTS = ["coordinator_disk_lost", "coordinator_disk_lost", "coordinator_disk_damaged"]
OBSTACLES_TO_COPIES = ["stor", "site_", "link_cut", "connections_break", *LONE_DISK_FAULTS]


class Faults:
    def __init__(self, world: "World") -> None:
        self._world, self._kernel, self._draw = world, world.kernel, world.kernel.random
        self._sites = list(world.deployment.sites)
        self.count = self._ranks_killed = 0
        self._admin = Admin(world)
        self._chosen: list[str] = []
        self._ends_s: dict[str, float] = {}  # by kind
        self._ambush_rate = 0.0
        self._aim: Host | None = None
        self.kinds: dict[str, Callable[[str, float], None]] = {
            "coordinator_crash": self._crash_coordinator,
            "coordinator_freeze": self._freeze_coordinator,
            "coordinator_disk_lost": self._lose_coordinator_disk,
            "coordinator_disk_damaged": self._damage_coordinator_disk,
            "coordinator_disk_unreadable": self._fail_coordinator_disk,
            "election": lambda site, for_s: world.elect(force=True),
            "clock_step": self._step_clock,
            "agent_crash": self._crash_agent,
            "agent_freeze": self._freeze_agent,
            "agent_disk_full": functools.partial(self._fail_agent_disks, errno.ENOSPC),
            "agent_disk_unreadable": functools.partial(self._fail_agent_disks, errno.EIO),
            "agent_disk_damaged": functools.partial(self._crash_agent, damaged=True),
            "drain": self._drain,
            "hold": self._hold,
            "site_cut_off": self._cut_off,
            "link_cut": self._cut_link,
            "preemption": self._preempt,
            "node_crash": self._crash_node,
            "zombie": self._make_zombie,
            "node_freeze": self._freeze_node,
            "proxy_freeze": self._freeze_proxy,
            "node_unplugged": self._unplug_node,
            "node_sick": self._sicken_node,
            "node_slow": self._slow_node,
            "rank_suspended": self._suspend_rank,
            "site_flaps": self._flap,
            "store_hung": self._hang_store,
            "rank_killed": self._kill_rank,
            "connections_break": self._break_connections,
            "queue_down": self._stop_queue,
            "storage_down": self._stop_storage,
            "store_crash": lambda site, for_s: self._server(site).stop(for_s, power_off=self._kernel.chance(0.5)),
            "store_freeze": lambda site, for_s: self._server(site).host.freeze(for_s),
            "storage_full": self._fill_storage,
            "storage_damaged": self._damage_storage,
            "storage_rots": lambda site, for_s: world.stores.damage(site, 0.2, silently=True),
            "storage_unreadable": self._fail_reads,
            "store_facts_damaged": lambda site, for_s: self._server(site).damage_facts(for_s / 4),
        }

    def storm(self, for_s: float) -> None:
        """Each seed leaves some kinds out, so that the others get to interact more often."""
        draw = self._draw
        self._chosen = draw.sample(list(self.kinds), draw.randint(2, len(self.kinds)))
        self._chosen += LONE_DISK_FAULTS * (len(self._chosen) // 12 + 1) * self._world.may_lose_disk
        self._ambush_rate = draw.choice([0.0, 0.01, 0.04])
        for _ in range(draw.randint(2, 24)):
            self._kernel.nature.after(draw.uniform(0, for_s), self.strike, draw.choice(self._chosen))

    def tempt(self, host: Host, weight: float = 1.0) -> None:
        """The host is in a step that lasts too briefly for a fault at a random time to meet it."""
        if self._world.stormy and self._kernel.chance(self._ambush_rate * weight):
            self._kernel.nature.after(self._draw.choice([0.003, 0.03, 0.3]) * self._draw.random(), self._ambush, host)

    def _ambush(self, host: Host) -> None:
        self._aim = host
        self.strike(self._draw.choice(self._chosen), host.site)
        self._aim = None

    def strike(self, kind: str, site: str | None = None, for_s: float | None = None) -> None:
        """Durations cluster around the lease and the patience, where the edges are."""
        timing = self._world.deployment.timing
        site = site or self._draw.choice(self._sites)
        if for_s is None:
            for_s = self._draw.choice([2.0, timing.lease_s, timing.patience_s]) * self._draw.uniform(0.3, 2.0)
        if kind.startswith("stor") and site not in self._world.stores.servers:
            site = self._draw.choice(list(self._world.stores.servers))
        self._kernel.note("FAULT", f"{kind} at {site} for {for_s:.1f} s")
        self.count += 1
        end_s = self._kernel.now_s + (3 * (for_s + 3.0) if kind == "site_flaps" else for_s)
        self._ends_s[kind] = max(end_s, self._ends_s.get(kind, 0.0))
        self.kinds[kind](site, for_s)

    def is_recent(self, prefixes: list[str]) -> bool:
        """Whether a fault of such a kind may still be felt. Any later one may have put off the news of it."""
        if not any(kind.startswith(tuple(prefixes)) for kind in self._ends_s):
            return False
        ends_s = [at_s for kind, at_s in self._ends_s.items() if kind.startswith(("coord", *OBSTACLES_TO_COPIES))]
        return self._kernel.now_s < max(ends_s) + 3 * self._world.deployment.timing.patience_s

    def _crash_coordinator(self, site: str, for_s: float) -> None:
        for replica in self._world.replicas:
            if replica.host.up and (replica.leads or self._kernel.chance(0.2)):
                replica.host.crash(silently=self._kernel.chance(0.5))
                self._kernel.nature.after(for_s, replica.start)

    def _lose_coordinator_disk(self, site: str, for_s: float) -> None:
        """A lone coordinator comes back with an empty or an older disk, and its site's stores may have lost theirs."""
        world, (replica, *_) = self._world, self._world.replicas
        if world.may_lose_disk:
            replica.host.crash(silently=self._kernel.chance(0.5))
            world.lost_a_disk = True
            world.control = ControlStore(
                *self._draw.choice([(0, {}), self._draw.choice(world.control.earlier or [(0, {})])])
            )
            self._kernel.nature.after(2.0 + for_s / 4, replica.start)
            if len(self._sites) > 1 and self._kernel.chance(0.5):
                world.stores.damage(replica.host.site, 1.0)

    def _damage_coordinator_disk(self, site: str, for_s: float) -> None:
        """A bit flips under a lone coordinator, which may go on for a while. It then has only its mirrors."""
        world = self._world
        has_mirror = any(server.disk.has_mirror() for each in world.stores.servers.values() for server in each
                         if server.host.site != world.replicas[0].host.site)  # fmt: skip
        if world.may_lose_disk and world.control.records and has_mirror:
            world.lost_a_disk = True
            key, value = self._draw.choice(list(world.control.records.items()))
            world.control.damaged[key] = flip_a_bit(value, self._draw)
            self._kernel.nature.after(self._draw.choice([0.0, for_s]), self._restart_lone_coordinator)

    def _restart_lone_coordinator(self) -> None:
        if (replica := self._world.replicas[0]).host.up:
            replica.host.crash()
            self._kernel.nature.after(2.0, replica.start)

    def _fail_coordinator_disk(self, site: str, for_s: float) -> None:
        self._draw.choice(self._world.replicas).failing_until_s = self._kernel.now_s + for_s

    def _damage_storage(self, site: str, for_s: float) -> None:
        """Nothing is promised if the mirrors elsewhere are lost along with the coordinator's disk."""
        self._world.stores.damage(site, self._draw.choice([0.2, 0.9 if self._world.may_lose_disk else 1.0]))

    def _freeze_coordinator(self, site: str, for_s: float) -> None:
        for replica in self._world.replicas:
            if replica.leads:
                replica.host.freeze(for_s)

    def _step_clock(self, site: str, for_s: float) -> None:
        self._draw.choice(self._world.replicas).host.wall_offset_s += self._draw.uniform(-3600, 3600)

    def _crash_agent(self, site: str, for_s: float, *, damaged: bool = False) -> None:
        agents = self._world.agents[site]
        for agent in [agent for agent in agents if agent.host.up]:
            agent.host.crash(silently=self._kernel.chance(0.5))
        self._kernel.nature.after(for_s / 2, self._restart_agent, self._draw.choice(agents), damaged)

    def _restart_agent(self, agent: Agent, damaged: bool) -> None:
        if not any(other.host.up for other in self._world.agents[agent.host.site]):
            memory = self._draw.choice([agent.saved[-1], agent.saved[-1], self._draw.choice(agent.saved), SavedState()])
            agent.start(memory, damaged=damaged)

    def _freeze_agent(self, site: str, for_s: float) -> None:
        """A standby takes over, and for a while after the thaw both act."""
        acting = [agent for agent in self._world.agents[site] if agent.host.up]
        if len(acting) == 1:
            acting[0].host.freeze(for_s)
            self._kernel.nature.after(for_s / 2, self._take_over, acting[0], for_s / 2 + self._draw.uniform(0, 8))

    def _take_over(self, old: Agent, overlap_s: float) -> None:
        for standby in self._world.agents[old.host.site]:
            if old.host.frozen and not standby.host.up:
                standby.start(old.saved[-1])
                self._kernel.nature.after(overlap_s, self._stand_down, old, standby)

    def _stand_down(self, old: Agent, new: Agent) -> None:
        if new.host.up:
            old.host.crash()

    def _fail_agent_disks(self, code: int, site: str, for_s: float) -> None:
        for agent in self._world.agents[site]:
            agent.failing_until_s, agent.failing_with = self._kernel.now_s + for_s, code

    def _drain(self, site: str, for_s: float) -> None:
        """No fault, but it starts planned moves and calls them off."""
        self._admin.insist(Drain(site=site, draining=True), Drain(site=site, draining=False), for_s)

    def _hold(self, site: str, for_s: float) -> None:
        """No fault either. Its cut and its stop cross those that the scheduler orders."""
        if jobs := list(self._world.checker.jobs):
            ids = [self._draw.choice(jobs)]
            self._admin.insist(Steer(action="hold", ids=ids), Steer(action="release", ids=ids), for_s)

    def _cut_off(self, site: str, for_s: float) -> None:
        for other in self._sites:
            self._cut(site, other, for_s)
            self._cut(other, site, for_s)

    def _cut_link(self, site: str, for_s: float) -> None:
        other = self._draw.choice(self._sites)
        self._cut(site, other, for_s)
        if self._kernel.chance(0.5):
            self._cut(other, site, for_s)

    def _cut(self, source: str, target: str, for_s: float) -> None:
        if source != target:
            until_s = self._kernel.now_s + max(for_s, self._kernel.cut_for_s(source, target))
            self._kernel.cut_until_s[source, target] = until_s

    def _victims(self, site: str) -> list[tuple[Queue, Allocation, Node]]:
        """One, if the site has any."""
        queue = self._world.queues[site]
        victims = [(queue, allocation, node) for allocation in queue.running for node in allocation.nodes]
        victims = [victim for victim in victims if victim[2].host is self._aim] or victims
        return [self._draw.choice(victims)] if victims else []

    def _preempt(self, site: str, for_s: float) -> None:
        for queue, allocation, _ in self._victims(site):
            notice_s = self._world.deployment.sites[site].notice_s if self._kernel.chance(0.7) else 0.0
            queue.preempt(allocation, "preempted", notice_s)

    def _crash_node(self, site: str, for_s: float) -> None:
        for queue, allocation, node in self._victims(site):
            node.die(power_off=self._kernel.chance(0.5))
            self._kernel.nature.after(for_s / 2, queue.kill, allocation, "lost")

    def _make_zombie(self, site: str, for_s: float) -> None:
        for queue, allocation, _ in self._victims(site):
            queue.kill(allocation, "expired", linger_s=for_s)
            for node in allocation.nodes:
                node.freeze(for_s * self._draw.random())

    def _freeze_node(self, site: str, for_s: float) -> None:
        for _, _, node in self._victims(site):
            node.freeze(for_s)

    def _freeze_proxy(self, site: str, for_s: float) -> None:
        """Its ranks run on for as long as their lease lasts."""
        for _, _, node in self._victims(site):
            node.host.freeze(for_s)

    def _unplug_node(self, site: str, for_s: float) -> None:
        for _, _, node in self._victims(site):
            node.host.unplugged_until_s = self._kernel.now_s + for_s

    def _sicken_node(self, site: str, for_s: float) -> None:
        """A sickness that has passed before the node's check counts against the job, as a killed rank does."""
        for _, _, node in self._victims(site):
            may_count = self._ranks_killed < MAX_RANKS_KILLED
            node.machine.sick_with = self._draw.choice(["hung", "fork"]) if may_count else "hung"
            node.machine.sick_until_s = self._kernel.now_s + 2 * for_s
            self._ranks_killed += node.machine.sick_with != "hung"

    def _slow_node(self, site: str, for_s: float) -> None:
        for _, _, node in self._victims(site):
            node.machine.sick_with, node.machine.sick_until_s = "slow", self._kernel.now_s + 4 * for_s

    def _suspend_rank(self, site: str, for_s: float) -> None:
        """For good."""
        for _, _, node in self._victims(site) if self._ranks_killed < MAX_RANKS_KILLED else ():
            self._ranks_killed += 1
            for hosted in node.hosted_launches.values():
                hosted.is_suspended |= hosted.begun

    def _flap(self, site: str, for_s: float) -> None:
        for number in range(3):
            self._kernel.nature.after(number * (for_s + 3.0), self._cut_off, site, for_s)

    def _hang_store(self, site: str, for_s: float) -> None:
        """It answers, but nothing that it has given to a thread ends."""
        self._server(site).host.disk_hung_until_s = self._kernel.now_s + for_s

    def _kill_rank(self, site: str, for_s: float) -> None:
        """A job to which this keeps happening is meant to fail."""
        for _, _, node in self._victims(site) if self._ranks_killed < MAX_RANKS_KILLED else ():
            self._ranks_killed += 1
            node.signal_a_rank(signal.SIGKILL)

    def _break_connections(self, site: str, for_s: float) -> None:
        """Again and again, as when a gateway keeps restarting."""
        for host in self._kernel.hosts:
            for sock in host.sockets if host.site == site else ():
                if self._kernel.chance(0.5):
                    host.after(0.0, sock.close)
        if for_s > 2:
            self._kernel.nature.after(self._draw.uniform(0, 2), self._break_connections, site, for_s / 2)

    def _server(self, site: str) -> StoreServer:
        servers = self._world.stores.servers[site]
        return self._draw.choice([server for server in servers if server.host is self._aim] or servers)

    def _stop_queue(self, site: str, for_s: float) -> None:
        self._world.queues[site].down_until_s = self._kernel.now_s + for_s

    def _stop_storage(self, site: str, for_s: float) -> None:
        for server in self._world.stores.servers[site]:
            server.stop(for_s)

    def _fail_reads(self, site: str, for_s: float) -> None:
        """EIO, as from a parallel file system that has lost touch with some of its servers. Nothing is damaged."""
        for server in self._world.stores.servers[site]:
            server.disk.failing_until_s = self._kernel.now_s + for_s
            server.disk.failing_share = self._draw.choice([0.5, 1.0])
            server.disk.fails_index = self._kernel.chance(0.5)

    def _fill_storage(self, site: str, for_s: float) -> None:
        for server in self._world.stores.servers[site]:
            server.disk.full_until_s = self._kernel.now_s + for_s
