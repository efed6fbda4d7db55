"""The deterministic simulation, for tests that choose their own faults. Its invariants are checked throughout."""

import atexit

from tests.simulation.users import User, Wish
from tests.simulation.world import TIMING, World, store_configs
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.deployment import (
    DEPLOYMENT_VERSION,
    AgentConfig,
    CoordinatorConfig,
    Deployment,
    SiteConfig,
)
from towline.protocol.identity import Identity
from towline.protocol.providers import LocalConfig

ADMIN = Identity("admin", "admin")
_open_scenes = []


@atexit.register
def _close_open_scenes():
    """Left to the garbage collector, a scene's tasks would unwind in the middle of some other test."""
    while _open_scenes:
        _open_scenes.pop().kernel.close()


class Scene(World):
    """The coordinator is at the first site. Only the sites in `compute` have nodes: two each, of two slots."""

    def __init__(self, sites="abc", compute="bc", replicas=1, seed=1, timing=TIMING, mirrored=False, **settings):
        def site(name):
            config = SiteConfig(stores=store_configs(2))
            if name in compute:
                config.provider, config.agents = LocalConfig(), [AgentConfig(address="agent", path="")]
                defaults = {"slots_per_node": 2, "node_limit": 2, "max_nodes_per_pilot": 2, "queue_wait_s": 1.0}
                for key, value in (defaults | settings).items():
                    setattr(config, key, value)
            return config

        coordinators = [
            CoordinatorConfig(site=name, address=name, path="", etcd_peer="model", etcd_client="model")
            for name in sites[:replicas]
        ]
        deployment = Deployment(
            version=DEPLOYMENT_VERSION,
            name="scene",
            coordinators=coordinators,
            sites={name: site(name) for name in sites},
            timing=timing,
        )
        _close_open_scenes()
        super().__init__(seed, deployment=deployment)
        _open_scenes.append(self)
        self.transit_s = 0.3
        self.copy_s, self.stores_watch, self.mirrored, self.may_lose_disk = 0.2, False, mirrored, mirrored

    def submit(self, ranks=2, steps=60, **wish):
        user = User(self, f"user{len(self.users)}", [Wish(ranks, steps, **wish)])
        self.users.append(user)
        self.until(lambda: user.jobs)
        return user.jobs[0]

    def wait(self, for_s):
        self.kernel.run_until(self.kernel.now_s + for_s)

    def until(self, condition, limit_s=300, step_s=0.02):
        give_up_s = self.kernel.now_s + limit_s
        while not condition():
            assert self.kernel.now_s < give_up_s, f"it never came about{self._excuses()}"
            self.wait(step_s)

    def ask(self, request, who=ADMIN):
        answers = []
        self.until(lambda: self.find_leader(None))
        self.find_leader(None).ask(who, request, answers.append)
        self.until(lambda: answers)
        if isinstance(answers[0], Refusal):
            raise answers[0]
        return answers[0]

    def record(self, job):
        """As committed."""
        return self.checker.jobs[job]

    def status(self, job):
        self.ask(api.GetSites())  # which, unlike a status, waits for the commit under way
        return self.ask(api.GetJobs(ids=[job]))[0]

    def story(self, job):
        return "\n".join(f"{line.kind}: {line.text}" for line in self.ask(api.GetStory(id=job)))

    def until_checkpoints(self, job, count):
        self.until(lambda: len(self.record(job).checkpoints) >= count)

    def cancel_with_one_copy(self):
        """Returns a job whose last files wait for room at `a`."""
        job = self.submit(ranks=4, steps=500, checkpoint_every_s=1000)
        self.until(lambda: any(gang.launch.incarnation.job == job and gang.steps >= 10 for gang in self.gangs))
        self.faults.strike("storage_full", "a", 1000)
        self.users[-1].cancel(job)
        self.until(lambda: self.record(job).exit)
        return job

    def site_of(self, job):
        return self.record(job).incarnation.nodes[0].endpoint.site

    def kill_pilots(self):
        for queue in self.queues.values():
            for allocation in queue.running:
                queue.kill(allocation, "lost")

    def servers_with(self, chunk):
        return [server for each in self.stores.servers.values() for server in each if chunk in server.disk.chunks]

    def destroy(self, root, *, with_its_names=False):
        for server in (each for servers in self.stores.servers.values() for each in servers if with_its_names):
            server.disk.database.execute("DELETE FROM names WHERE manifest = ?", [root])
        for server in self.servers_with(root):
            self.stores.destroy(server, [root])
            server.stop(0.001)  # it keeps what was just written in memory too

    def slot_s_granted(self, site, for_s):
        """Waits, and counts the nodes that are up meanwhile."""
        steps, slots = 0, self.deployment.sites[site].slots_per_node
        for _ in range(10 * for_s):
            steps += sum(node.host.up for node in self.queues[site].nodes.values())
            self.wait(0.1)
        return slots * steps / 10
