"""Labs for tests and benchmarks. Import the fixture `start_lab`, or use `running_lab` outside pytest.

def test_x(start_lab):
    lab = start_lab(trace(site("kestrel", wall_limit_s=20), site("marlin"), site("pool", kind="on_demand")))
    lab.towline("submit", "-n", "4", "--", "./model", cwd=inputs)
    lab.preempt(lab.wait_for_pilot("kestrel").id)
"""

import contextlib
import itertools
import os
import shlex
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest

from tests.support.patience import Patience, run_patiently
from towline import lab as labs
from towline.sim.trace import Trace


def site(name, *, wait_s=(0.1, 0.3), notice_s=3.0, **fields):
    """A site that is quick and takes nothing away, unless `fields` (those of a trace) say otherwise."""
    if network := os.environ.get("TOWLINE_TEST_NETWORK"):  # the labs of earlier releases refuse this field
        fields.setdefault("network", network)
    return {
        "name": name,
        "kind": "batch",
        "slots_per_node": 2,
        "node_limit": 4,
        "max_nodes_per_pilot": 1 if fields.get("kind") == "on_demand" else 2,
        "max_pilots_queued_or_running": 32,
        "queue_wait": {"kind": "uniform", "min_s": wait_s[0], "max_s": wait_s[1]},
        "wall_limit_s": None if fields.get("kind") == "on_demand" else 600,
        "kill_after_term_s": 1.0,
        "uplink_bytes_s": 400e6,
        "node_bytes_s": 2.5e9,
        "storage_bytes_s": 4e9,
        **fields,
        "preemption": {"notice_s": notice_s, **fields.get("preemption", {})},
    }


def trace(*sites, rtt_ms=4.0, jitter_ms=0.0, link_bytes_s=400e6, **fields):
    """With no sites given: kestrel, marlin and pool."""
    sites = sites or (site("kestrel"), site("marlin"), site("pool", kind="on_demand"))
    links = [
        {"between": [one["name"], other["name"]], "rtt_ms": rtt_ms, "jitter_ms": jitter_ms, "bytes_s": link_bytes_s}
        for one, other in itertools.combinations(sites, 2)
    ]
    return msgspec.convert({"name": "test", "horizon_s": 3600, "sites": sites, "links": links, **fields}, Trace)


def wait_until(condition, timeout_s=60.0, what=None):
    """Returns the condition's first true value.

    A condition that runs a command would keep a core busy, so in a long wait it rests twice as long as it looks.
    """
    patience = Patience(timeout_s)
    while True:
        is_last, asked_s = patience.is_over, patience.waited_s
        if value := condition():
            return value
        assert not is_last, f"gave up waiting for {what or condition}"
        time.sleep(max(0.05, min(2 * (patience.waited_s - asked_s), asked_s / 5, 1.0)))


class DrivenLab(labs.Lab):
    """Also has `fault(kind, **fields)`, `heal()`, `state()`, `events()` and `prefix(site)`; see docs/lab.md."""

    @property
    def env(self):
        return {**os.environ, "TOWLINE_HOME": str(self.home)}

    def towline(self, *arguments, cwd=None, check=True, timeout_s=300):
        command = [Path(sys.executable).with_name("towline"), *map(str, arguments)]
        done = run_patiently(command, timeout_s, cwd=cwd, env=self.env)
        assert not check or done.returncode == 0, f"towline {arguments} gave {done.returncode}:\n{done.stderr}"
        return done

    def running(self, site=None):
        """The pilots that run, and whose fate is still open."""
        pilots = self.state().pilots
        return [each for each in pilots if each.state == "running" and not each.ending and site in (None, each.site)]

    def busy(self, site=None):
        """Those of them with more processes than proxies: they have ranks."""
        return [pilot for pilot in self.running(site) if pilot.processes > pilot.nodes]

    def wait_for_pilot(self, site=None, busy=True, timeout_s=60.0):
        return wait_until(lambda: (self.busy if busy else self.running)(site), timeout_s, "a pilot")[0]

    def expire(self, pilot_id):
        """SIGTERM to all its processes now, and SIGKILL after the site's `kill_after_term_s`."""
        self.fault("expire_pilot", pilot=pilot_id)

    def preempt(self, pilot_id):
        """With the site's notice."""
        self.fault("preempt_pilot", pilot=pilot_id)

    def kill(self, pilot_id):
        """SIGKILL, unwarned. Its nodes stay up, so its death can be confirmed."""
        self.fault("kill_pilot", pilot=pilot_id)

    def crash(self, pilot_id):
        """Its nodes vanish, so its leases must run out."""
        self.fault("crash_pilot", pilot=pilot_id)

    def address(self, site, machine="login"):
        return self.doorway(site, machine).address

    def run_at(self, site, command, machine="login", confined=False, timeout_s=120, **options):
        """On the site's `login` machine, which has a route to other sites' logins; or on `node`, `node2`, ..."""
        command = [*self.prefix(site, machine, confined), *map(str, command)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, **options)

    def mpiexec(self, ranks_at, mpiexec=None):
        """The start of a command that runs stock MPICH over the lab's network.

        `ranks_at` maps a site, or `(site, "node2")` for a machine inside one, to its number of ranks.
        """
        places = {(place, "login") if isinstance(place, str) else place: n for place, n in ranks_at.items()}
        doorways = {place: self.doorway(*place) for place in places}
        cases = " ".join(f"{doorway.address}) pid={doorway.pid};;" for doorway in doorways.values())
        launcher = self.files.lab / f"launcher-{time.monotonic_ns()}"
        launcher.write_text(
            f"#!/bin/sh\ncase $1 in {cases} esac\nshift\n"  # it is called as rsh would be
            f'exec nsenter -t "$pid" --net --uts sh -c "cd {shlex.quote(os.getcwd())}; $*"\n'
        )
        launcher.chmod(0o700)
        hosts = ",".join(f"{doorways[place].address}:{ranks}" for place, ranks in places.items())
        first = next(iter(places))
        return [
            *self.prefix(*first),
            str(mpiexec or Path(sys.executable).with_name("mpiexec")),
            *("-launcher", "rsh", "-launcher-exec", str(launcher), "-iface", "eth0"),
            *("-hosts", hosts, "-n", str(sum(places.values()))),
        ]

    def logs(self, lines=30):
        """The end of every log, for a failing test to show."""
        tails = {log.name: log.read_text(errors="replace").splitlines()[-lines:] for log in self.files.logs.iterdir()}
        return "\n".join(f"--- {name}\n" + "\n".join(tail) for name, tail in sorted(tails.items()) if tail)


@contextlib.contextmanager
def running_lab(home, lab_trace=None, members=False, **options):
    """`options` are those of `towline.lab.Options`. One coordinator and one agent a site, unless they say more."""
    options = labs.Options(**{"coordinators": 1, "agents": 1, **options})
    labs.up(lab_trace or trace(), home, members, options=options, tied=True)
    try:
        yield DrivenLab(home)
    finally:
        labs.down(home)


@pytest.fixture
def start_lab(tmp_path):
    """A function that takes what `running_lab` does after the home. Its labs end with the test."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:
        yield lambda *args, **options: stack.enter_context(
            running_lab(tmp_path / f"lab{next(numbers)}", *args, **options)
        )
