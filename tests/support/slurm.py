"""Real, private Slurm clusters, one at each site of a lab that runs none of Towline's daemons itself.

Each has a login machine with the controller, and compute machines with no route off the site. All of it runs as an
ordinary user, and ends with the lab.
"""

import contextlib
import os
import shutil
import subprocess

import pytest

from tests.support.lab import running_lab, site, trace, wait_until
from towline.host.home import Home
from towline.host.services import services
from towline.net.credentials import issue_all
from towline.protocol.deployment import (
    DEPLOYMENT_VERSION,
    AgentConfig,
    CoordinatorConfig,
    Deployment,
    GatewayConfig,
    SiteConfig,
    StoreConfig,
    Timing,
)
from towline.protocol.providers import SlurmConfig

PATH = f"{os.environ['PATH']}:/usr/sbin"
KILL_WAIT_S, SLOTS = 5, 2
HAS_SLURM = all(shutil.which(tool, path=PATH) for tool in ("slurmctld", "slurmd", "sbatch", "munged"))
WHAT_IS_NEEDED = "needs Debian's slurmctld, slurmd, slurm-client and munge"
needs_slurm = pytest.mark.skipif(not HAS_SLURM, reason=WHAT_IS_NEEDED)
_AS_NOBODY = [
    *("unshare", "--mount", "sh", "-c", 'mount -t tmpfs shm /dev/shm && exec "$@"', "sh"),
    *("unshare", "--user", "--map-user=nobody", "--map-group=nogroup"),
]
_CONFIG = """\
ClusterName={name}
SlurmctldHost=login-{name}({login})
SlurmUser=nobody
SlurmdUser=nobody
AuthInfo=socket={socket}
StateSaveLocation={directory}
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/controller.pid
SlurmdPidFile={directory}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SlurmdParameters=config_overrides
{nodes}
{settings}
"""
# Only a partition of one hour. Control groups, which Slurm would use by default, need root.
DEFAULTS = "PartitionName=low Nodes=ALL Default=YES MaxTime=60"
_QUICK_WITH_PREEMPTION = f"""\
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerCPU=500
SchedulerParameters=bf_interval=1,batch_sched_delay=0,sched_interval=1
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
KillWait={KILL_WAIT_S}
PartitionName=low Nodes=ALL Default=YES PriorityTier=1 MaxTime=60
PartitionName=narrow Nodes=ALL PriorityTier=1 MaxTime=60 MaxNodes=1 GraceTime=25
PartitionName=high Nodes=ALL PriorityTier=2 PreemptMode=off
"""


class Cluster:
    """A job in the partition `high` preempts those in the default one."""

    def __init__(self, lab, name, directory, nodes, processes, settings):
        self.lab, self.name, self.directory, self.node_count = lab, name, directory, nodes
        self.login, self.config = lab.address(name), directory / "slurm.conf"
        # Pilots are login shells, which must not depend on the tester's own start-up files.
        self.env = {**os.environ, "PATH": PATH, "SLURM_CONF": str(self.config), "HOME": str(directory)}
        self._processes = processes
        directory.mkdir(mode=0o700)
        hosts = {f"n{index}": lab.address(name, f"node{index}") for index in range(nodes)}
        self.config.write_text(
            _CONFIG.format(
                name=name,
                login=self.login,
                directory=directory,
                socket=directory / "munge",
                settings=settings,
                nodes="\n".join(
                    f"NodeName={node} NodeAddr={host} Sockets=1 CoresPerSocket={SLOTS} ThreadsPerCore=2 RealMemory=4000"
                    for node, host in hosts.items()
                ),
            )
        )
        (directory / "key").write_bytes(os.urandom(128))
        files = {"key-file": "key", "socket": "munge", "pid-file": "munge.pid", "seed-file": "seed"}
        self.start("munge", ["munged", "-F", "--force", *(f"--{k}={directory / v}" for k, v in files.items())])
        wait_until((directory / "munge").exists)
        self.start("controller", ["slurmctld", "-D", "-c"])
        for index, node in enumerate(hosts):
            self.start(node, ["slurmd", "-D", "-N", node], f"node{index}")

    def wait_until_idle(self):
        idle = ["sinfo", "-h", "-p", "low", "-t", "idle", "-o", "%D"]
        wait_until(lambda: self.run(*idle, check=False).strip() == str(self.node_count), what="idle Slurm nodes")

    def prefix(self, machine="login"):
        return [*self.lab.prefix(self.name, machine), *_AS_NOBODY]

    def start(self, name, command, machine="login"):
        with open(self.directory / f"{name}.log", "ab") as log:
            command = [*self.prefix(machine), *command]
            self._processes.append(subprocess.Popen(command, env=self.env, stdout=log, stderr=log, cwd=self.directory))

    def run(self, *command, check=True):
        done = subprocess.run([*self.prefix(), *command], env=self.env, capture_output=True, text=True, timeout=120)
        assert not check or done.returncode == 0, done.stderr
        return done.stdout

    def jobs(self):
        """The state of every job, by name."""
        return dict(line.split() for line in self.run("squeue", "-h", "-t", "all", "-o", "%j %T").splitlines())

    def site_config(self, **provider):
        name, host = self.name, self.login
        return SiteConfig(
            provider=SlurmConfig(**{"poll_s": 2.0, **provider}),
            agents=[AgentConfig(address=f"{host}:7401", path=f"{name}/agent")],
            gateways=[GatewayConfig(address=f"{host}:7402", public=f"{host}:7402", entry=f"unix:entry-{name}")],
            stores=[StoreConfig(address=f"{host}:7404", path=f"{name}/store")],
            node_path=str(self.directory / "nodes"),
            slots_per_node=SLOTS,
            node_limit=self.node_count,
            max_nodes_per_pilot=self.node_count,
            wall_limit_s=3600,
            kill_after_term_s=KILL_WAIT_S,
            queue_wait_s=2,
        )


@contextlib.contextmanager
def slurm_clusters(directory, names, nodes=2, settings=_QUICK_WITH_PREEMPTION, **lab_options):
    processes = []
    try:
        with running_lab(directory / "lab", trace(*map(site, names)), start=[], **lab_options) as lab:
            clusters = {name: Cluster(lab, name, directory / name, nodes, processes, settings) for name in names}
            for cluster in clusters.values():
                cluster.wait_until_idle()
            yield clusters
    finally:
        for process in processes:
            process.wait()


def deploy(path, clusters, sites=None, *, start=True):
    """Starts Towline's daemons on the login machines. Clients reach them from outside the lab."""
    first = next(iter(clusters.values()))
    home = Home(path)
    home.save(
        Deployment(
            version=DEPLOYMENT_VERSION,
            name="slurm",
            coordinators=[CoordinatorConfig(site=first.name, address=f"{first.login}:7400", path="coordinator")],
            sites=sites or {name: cluster.site_config() for name, cluster in clusters.items()},
            timing=Timing(lease_s=6, patience_s=20, idle_pilot_s=3),
        )
    )
    issue_all(home)
    for service in services(home.deployment) if start else ():
        clusters[service.site].start(service.name, service.command(home))
    return home
