"""Several users, for the sites of `operators_sites.py`."""

import contextlib
import random
import socket

import operators_sites
from backups_sites import stand_in
from operators_sites import NotSetUp, say, until


def _free_ports(count):
    for first in random.sample(range(23000, 23930, 70), 14):
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
    raise NotSetUp("there are no free ports")


operators_sites.free_ports = _free_ports


def folder(s, name):
    (made := s.top / name).mkdir(parents=True, exist_ok=True)
    return made


def user(s, name, *options):
    """Adds a user. Returns the keywords that make `s.tl` or `s.submit` act as them."""
    s.tl("add-user", name, home := s.top / f"home-of-{name}", *options, must=True)
    return {"home": home, "cwd": folder(s, f"work-of-{name}")}


def ended(s, job, limit_s=60):
    """Waits for the job's end, or for that long. Prints and returns its status."""
    until(lambda: s.job(job).get("state") in ("completed", "failed", "cancelled"), limit_s)
    say(
        f"job {job} is",
        (status := s.job(job)).get("state"),
        "-",
        status.get("reason"),
        "- it printed",
        s.lines(job)[-12:],
    )
    return status


def put_go(s, job, **who):
    (who.get("cwd", s.work) / "go").touch()
    s.tl("put", job, "go", timeout=60, **who)
    (who.get("cwd", s.work) / "go").unlink()


def sacct_state(s, job):
    return stand_in(s, "sacct", "-n", "-X", "-P", "-o", "State", "-j", job).stdout.strip()
