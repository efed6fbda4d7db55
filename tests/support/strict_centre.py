"""Two sites with a home each: `east` has the coordinator, and `west` is a strict centre with a real Slurm."""

import contextlib
import getpass
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from tests.support.command import TOWLINE
from tests.support.lab import wait_until
from tests.support.slurm import slurm_clusters
from tests.support.sshd import SshClient, running_sshd
from towline.deploy import export_site
from towline.host.home import Home
from towline.host.turns import Turns
from towline.net.credentials import issue_all
from towline.protocol.deployment import (
    DEPLOYMENT_VERSION,
    CoordinatorConfig,
    Deployment,
    GatewayConfig,
    SiteConfig,
    StoreConfig,
    Timing,
)

LONG_S = 400


class Centre:
    def __init__(self, directory, clusters, ssh, sshd, lease_s, settings):
        self.directory, self.ssh, self.sshd, self.clusters = directory, ssh, sshd, clusters
        # The lab's compute nodes reach nothing outside. So with no ssh, the other site is on their login machine.
        self.east, self.west = clusters.setdefault("east", clusters["west"]), clusters["west"]
        gateway, west = f"{self.east.login}:7502", self.west.site_config()
        east = SiteConfig(
            gateways=[GatewayConfig(address=gateway, public=gateway, entry="unix:entry")],
            stores=[StoreConfig(address=f"{self.east.login}:7504", path="store")],
        )
        for name, value in settings.items():
            setattr(west, name, value)
        if west.via:
            east = self.east.site_config()
            east.gateways[0].public = None  # so west knows no way out
        for site in (east, west):
            site.node_limit = site.max_nodes_per_pilot = 1
        self.home = Home(directory / "home")
        self.home.save(
            Deployment(
                version=DEPLOYMENT_VERSION,
                name="strict",
                coordinators=[CoordinatorConfig(site="east", address=f"{self.east.login}:7400", path="coordinator")],
                sites={"east": east, "west": west},
                timing=Timing(lease_s=lease_s, patience_s=600),
            )
        )
        issue_all(self.home, getpass.getuser())
        self.homes = {"east": self.home.path, "west": directory / "for-west"}
        export_site(self.home, "west", self.homes["west"])
        self.turns = Turns(Home(self.homes["west"]), "west")

    def towline(self, site, *words, status=0):
        """On that site's login machine."""
        cluster = self.clusters[site]
        env = {**self.ssh.env(cluster.env), "TOWLINE_HOME": str(self.homes[site])}
        env |= {"HOME": str(self.sshd.home)} if site == "west" else {}
        done = subprocess.run(
            [*cluster.prefix(), TOWLINE, *words], env=env, capture_output=True, text=True, timeout=900
        )
        assert status in (None, done.returncode) and "Traceback" not in done.stderr, done.stdout + done.stderr
        return done

    def findings(self, site):
        found = json.loads(self.towline(site, "doctor", "--no-pilot", "--json", "west", status=None).stdout)
        return {each["check"]: f"{each['verdict']}: {each['text']}" for each in found}

    def daemons_jobs(self):
        """The states of those that have not ended, by name."""
        listed = dict(line.split() for line in self.west.run("squeue", "-h", "-o", "%j %T").splitlines())
        return {name: state for name, state in listed.items() if name.startswith("towline-daemons-")}

    def let_start(self, kind):
        """Ends the delay of the newest turn's `next` or `spare` job, as the passing of time would."""
        mark = f"-{self.turns.newest_number()}-{kind}-"

        def queued():
            lines = self.west.run("squeue", "-h", "-t", "pending", "-o", "%i %j").splitlines()
            return next((line.split()[0] for line in lines if mark in line), None)

        self.west.run("scontrol", "update", f"JobId={wait_until(queued, LONG_S, mark)}", "StartTime=now")

    def processes_on(self, cluster, machine, word=""):
        """Those of one of the lab's machines, whose command lines hold the word."""
        network = subprocess.check_output(
            [*cluster.prefix(machine), "readlink", "/proc/self/ns/net"], text=True
        ).strip()
        assert network != os.readlink("/proc/self/ns/net")
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.readlink(process / "ns/net") == network and word.encode() in (process / "cmdline").read_bytes():
                    found.append(int(process.name))
        return found


@contextlib.contextmanager
def strict_centre(lease_s=20, **settings):
    directory = Path(tempfile.mkdtemp())  # Slurm's sockets need a short path
    try:
        with slurm_clusters(directory, ["east", "west"] if "via" in settings else ["west"], nodes=3) as clusters:
            ssh, west = SshClient(directory / "ssh"), clusters["west"]
            with running_sshd(directory / "sshd", west.prefix(), west.login) as sshd:
                ssh.add("west", sshd)
                centre = Centre(directory, clusters, ssh, sshd, lease_s, settings)
                try:
                    yield centre
                    centre.towline("east", "down")
                finally:  # pytest shows this only after a failure
                    for log in sorted(directory.glob("*/logs/**/*.log")):
                        print(f"--- {log}\n{log.read_text(errors='replace')[-5000:]}")
    finally:
        shutil.rmtree(directory)
