"""What runs on each machine: Towline's daemons, one pilot after another, or both; a witness; and local faults."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from tests.promises.machines import witness
from tests.promises.machines.layout import Layout
from tests.promises.machines.pulse import Pulse
from tests.promises.record import Recorder, now_s
from tests.promises.workload import ranks_in
from tests.support.processes import children, family
from towline.host.home import Home
from towline.site.providers.base import Site

_AUDIT_S = 2.0  # after a restart the disks are looked at first, before repair can hide a loss


class Machine:
    """Start it again after each fault that ends it. `disk` says what it then finds: kept, empty or older."""

    def __init__(self, home, name, directory, state, disk):
        self._layout, self._name, self._home = Layout.load(home), name, directory / "home"
        self._supervisor = self._pilot = None
        self._recorder, site = Recorder(directory), self._layout.machines[name]
        if not self._home.exists():
            shutil.copytree(home, self._home)
            (self._home / "logs").mkdir(exist_ok=True)
            (self._home / "state").symlink_to(state)
        self._site = Site(Home(self._home), site)
        self._recorder.add("started", host=os.uname().nodename, site=site, lost=disk != "kept")
        _put_in_disk(state, directory / "older", disk)
        packs = [path.parent.name for path in state.glob("store-*/chunks/p-*/*.pack")]
        self._recorder.add("packs found", total=len(packs), by_nodes=sum("p-0.0.0-" not in each for each in packs))
        witness.serve((name, self._layout.witness_port), state, directory)
        self._pulse = Pulse(self._layout, name, self._recorder)

    def run(self, gap_s, step_clock):
        """A local fault strikes about every `gap_s`, while the users say that they are at work."""
        is_host, is_node = self._name in self._layout.hosts, self._name in self._layout.sites[self._site.name].nodes
        for work in [self._look_around] + [self._host] * is_host + [self._node] * is_node:
            threading.Thread(target=work, daemon=True).start()
        luck = random.Random()
        kinds = [self._kill, self._freeze] * 2 + [self._step_clock] * step_clock + [self._warn] * is_node
        while True:
            time.sleep(luck.expovariate(1 / gap_s) if gap_s else 3600)
            if gap_s and self._pulse.heard.get(self._layout.users, {}).get("at_work"):
                began_s = now_s()
                if label := luck.choice(kinds)(luck):
                    self._recorder.add("struck", label=label, began_s=began_s)

    def _look_around(self):
        nodes = self._layout.sites[self._site.name].nodes
        while True:
            began_s, pids = now_s(), ranks_in(Path("/proc"))
            self._pulse.facts["ranks"] = len(pids)
            if self._name in nodes:
                self._recorder.add("alive", began_s=began_s, pids=pids, host=os.uname().nodename)
            pilots = [self._pulse.heard.get(node, {}).get("pilot") for node in nodes]
            (self._home / "queue.new").write_text("".join(f"{pilot} running 1\n" for pilot in pilots if pilot))
            (self._home / "queue.new").replace(self._home / "queue")
            time.sleep(0.5)

    def _host(self):
        time.sleep(_AUDIT_S)
        self._supervisor = subprocess.Popen(
            [sys.executable, "-m", "towline", "up", "--foreground"],
            env=os.environ | {"TOWLINE_HOME": str(self._home)},
            stdout=subprocess.PIPE,
            text=True,
        )
        for line in self._supervisor.stdout:
            if "ended with status" in line:
                daemon, *_, status = line.rpartition(": ")[2].split()
                self._recorder.add("exited", daemon=daemon, status=int(status))
        self._recorder.add("exited", daemon="the supervisor", status=self._supervisor.wait())

    def _node(self):
        while True:
            pilot = f"p{random.getrandbits(40):x}"
            self._pulse.facts["pilot"] = self._site.queue_name(pilot)
            with (self._home / "logs" / "pilots.log").open("ab") as log:
                command = [sys.executable, *self._site.proxy_arguments(pilot), "0"]
                self._pilot = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
            status, self._pilot, self._pulse.facts["pilot"] = self._pilot.wait(), None, None
            self._recorder.add("pilot ended", status=status)
            time.sleep(1.0)

    def _victim(self, luck):
        """A name, and a process that this one started: one of the host's daemons, or the node's proxy."""
        if not self._supervisor or (self._pilot and luck.random() < 0.3):
            return "pilot", self._pilot_pid()
        with contextlib.suppress(OSError, IndexError):
            pid = luck.choice(children(self._supervisor.pid))
            return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2].rpartition(".")[2], pid
        return "", None

    def _pilot_pid(self):
        return (pilot := self._pilot) and pilot.pid

    def _kill(self, luck):
        name, pid = self._victim(luck)
        return pid and _signal([pid], signal.SIGKILL) and f"kill {name}"

    def _freeze(self, luck):
        name, pid = self._victim(luck)
        if pid and _signal(pids := family(pid), signal.SIGSTOP):
            time.sleep(self._site.home.deployment.timing.lease_s * luck.uniform(0.2, 3.5))
            _signal(pids, signal.SIGCONT)
            return f"freeze {name}"

    def _warn(self, luck):
        """As a queue does: to every process, and then the kill."""
        config, pid = self._site.config, self._pilot_pid()
        number, grace_s = luck.choice([(signal.SIGTERM, config.kill_after_term_s), (signal.SIGUSR1, config.notice_s)])
        if pid and _signal(family(pid), number):
            time.sleep(grace_s)
            _signal(family(pid), signal.SIGKILL)
            return f"{number.name} and kill pilot"

    def _step_clock(self, luck):
        """The machine's own, so ranks and etcd see it too. It stays wrong until the next step."""
        beat, offset_s = self._pulse.heard[self._layout.users], luck.choice([-1, 1]) * 10 ** luck.uniform(0, 7.5)
        time.clock_settime(time.CLOCK_REALTIME, beat["unix_s"] + offset_s)
        return "clock step"


def _put_in_disk(state, older, disk):
    if disk != "kept":
        shutil.rmtree(state, ignore_errors=True)
    if disk == "older" and older.exists():
        shutil.move(older, state)
    elif state.exists() and not older.exists():
        shutil.copytree(state, older, ignore=shutil.ignore_patterns("*.sock", "*:*"))
    state.mkdir(parents=True, exist_ok=True)
    if disk != "kept":
        os.sync()


def _signal(pids, number):
    """Returns whether the first was there."""
    sent = []
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
            sent.append(pid)
    return pids[0] in sent
