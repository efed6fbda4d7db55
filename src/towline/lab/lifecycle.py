"""Brings a lab up and takes it down."""

import asyncio
import concurrent.futures
import contextlib
import fcntl
import getpass
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from towline.host.descriptors import pidfd_open, pidfd_send_signal
from towline.host.home import Home
from towline.host.services import services
from towline.lab import control
from towline.lab.handle import Lab
from towline.lab.layout import Files, Options, Plan, describe
from towline.lab.network import TOOL_PATH
from towline.lab.user import admin_network
from towline.net.credentials import issue_all
from towline.net.leader import LeaderConnection
from towline.pilot.directories import MEMORY_PATH, account_directory, remove_tree
from towline.protocol.api import GetSites, SiteStatus
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.sim.trace import Trace, TraceError, load_trace

_READY_WITHIN_S = 180.0
_PROXY_BYTES, _RANK_BYTES = 30_000_000, 10_000_000
_PACKAGES = {"unshare": "util-linux", "ip": "iproute2", "tc": "iproute2"}
_NAMESPACES = ["--net", "--mount", "--pid"]


def up(
    trace: Path | Trace, home: Path, members: bool = False, *, options: Options | None = None, tied: bool = False
) -> Lab:
    """Returns once every daemon is ready, which is when the trace's clock starts.

    A lab that is `tied` ends with the calling process. A home that has held the same lab keeps its jobs and data.
    """
    try:
        trace = trace if isinstance(trace, Trace) else load_trace(trace)
    except TraceError as error:
        raise Refusal(str(error)) from None
    core_locks = account_directory(MEMORY_PATH) / "cores"
    core_locks.mkdir(exist_ok=True)
    plan, lab = Plan(trace=trace, options=options or Options(), core_locks=str(core_locks)), Lab(home)
    plan.options.shared = [os.path.abspath(path) for path in plan.options.shared]
    deployment, unshare = describe(trace, plan.options), _way_to_unshare()
    _check_memory(trace, members)
    lock_fd = _claim(lab, deployment)
    try:
        _write_home(lab.files, deployment, plan)
        _launch(lab.files, unshare, lock_fd, tied)
    finally:
        os.close(lock_fd)
    try:
        _wait_for_daemons(lab)
        if {"coordinator", "gateway", "agent"} <= set(plan.options.start):
            with concurrent.futures.ThreadPoolExecutor(1) as pool:  # the caller may be inside an event loop
                pool.submit(asyncio.run, _wait_for_sites(lab)).result()
        lab.ask(control.Begin(members=members), None)
    except BaseException:
        down(home)
        raise
    return lab


def down(home: Path) -> bool:
    """Ends every process of the lab, and with them its namespaces and mounts. Returns whether it was running."""
    lab, was_running = Lab(home), False
    if not lab.files.lock.exists():
        return False
    while _is_claimed(lab.files):
        was_running = True
        with contextlib.suppress(Refusal, ProcessLookupError):  # the lab is just starting, or just ending
            pidfd = pidfd_open(lab.pid())
            try:
                pidfd_send_signal(pidfd, signal.SIGKILL)
                watch = select.poll()
                watch.register(pidfd, select.POLLIN)
                watch.poll()  # the first process of a PID namespace ends last
            finally:
                os.close(pidfd)
        time.sleep(0.01)
    remove_tree(lab.files.scratch)
    return was_running


def _check_memory(trace: Trace, members: bool) -> None:
    """A trace of real size is for the simulator, and would take this machine down."""
    needed_bytes = _PROXY_BYTES * sum(pilot.nodes for pilot in trace.initial_pilots if not pilot.start_s)
    slots = sum(site.node_limit * site.slots_per_node for site in trace.sites)
    for member in sorted(trace.members if members else [], key=lambda each: -each.state_bytes_per_rank):
        ranks = 0 if member.unplaceable else min(slots, member.ranks)
        needed_bytes, slots = needed_bytes + ranks * int(_RANK_BYTES + member.state_bytes_per_rank), slots - ranks
    if needed_bytes > (have_bytes := os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")):
        raise Refusal(
            f"this trace needs about {needed_bytes / 1e9:.0f} GB of memory, and there are {have_bytes / 1e9:.0f}:"
            " scale its ranks and nodes down, or use `towline simulate`"
        )


def _way_to_unshare() -> list[str]:
    for tool, package in _PACKAGES.items():
        if not shutil.which(tool, path=TOOL_PATH):
            raise Refusal(f"the lab needs `{tool}`: install the package {package}")
    ways = [["unshare"]] if os.geteuid() == 0 else []
    for way in [*ways, ["unshare", "--user", "--map-root-user"]]:
        tried = subprocess.run([*way, *_NAMESPACES, "--fork", "--mount-proc", "true"], capture_output=True, text=True)
        if tried.returncode == 0:
            return [*way, *_NAMESPACES]
    raise Refusal(f"the lab needs root or an unprivileged user namespace ({tried.stderr.strip()}); {_why_not()}")


def _why_not() -> str:
    for setting, blocking, wanted in (
        ("kernel.apparmor_restrict_unprivileged_userns", "1", "0"),
        ("kernel.unprivileged_userns_clone", "0", "1"),
        ("user.max_user_namespaces", "0", "1000"),
    ):
        with contextlib.suppress(OSError):
            if Path("/proc/sys", *setting.split(".")).read_text().strip() == blocking:
                return f"{setting} is {blocking}: run as root, or ask for `sysctl {setting}={wanted}`"
    return "this looks like a container or sandbox that forbids namespaces: Docker needs --privileged"


def _claim(lab: Lab, deployment: Deployment) -> int:
    """Returns the descriptor of a lock that the lab holds for as long as it runs."""
    home, files = Home(lab.home), lab.files
    if home.file.exists() and not files.lock.exists():
        raise Refusal(f"{lab.home} holds a deployment that is not a lab: choose another home")
    try:
        lab.home.mkdir(mode=0o700, parents=True, exist_ok=True)
        for directory in (files.lab, files.logs):
            directory.mkdir(mode=0o700, exist_ok=True)
        lock_fd = os.open(files.lock, os.O_RDWR | os.O_CREAT, 0o600)
    except OSError as error:
        raise Refusal(f"cannot use {lab.home} as the lab's home: {error.strerror}") from None
    try:
        fcntl.flock(lock_fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if home.file.exists() and services(home.deployment) != services(deployment):
            raise Refusal(f"{lab.home} holds the data of a lab with other sites: remove it, or choose another home")
    except (BlockingIOError, Refusal) as error:
        os.close(lock_fd)
        running = Refusal(f"a lab is already running in {lab.home}: `towline lab down --home {lab.home}` ends it")
        raise (error if isinstance(error, Refusal) else running) from None
    return lock_fd


def _is_claimed(files: Files) -> bool:
    with files.lock.open() as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        return False


def _write_home(files: Files, deployment: Deployment, plan: Plan) -> None:
    home = Home(files.home)
    home.save(deployment)
    issue_all(home, getpass.getuser())
    files.plan.write_bytes(msgspec.json.encode(plan))


def _launch(files: Files, unshare: list[str], lock_fd: int, tied: bool) -> None:
    command = [sys.executable, "-P", "-m", "towline.lab", "--home", str(files.home)]
    owner = [pidfd_open(os.getpid())] if tied else []
    with files.log.open("wb") as log:
        # The shell's child becomes the first process of the PID namespace, and no parent of it stays behind.
        subprocess.run(
            [*unshare, "sh", "-c", '"$@" &', "sh", *command, *(f"--owner-fd={fd}" for fd in owner)],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd="/",
            pass_fds=[lock_fd, *owner],
            start_new_session=True,
        )
    for fd in owner:
        os.close(fd)


def _wait_for_daemons(lab: Lab) -> None:
    give_up_s, waiting = time.monotonic() + _READY_WITHIN_S, ["the lab"]
    while waiting:
        if time.monotonic() > give_up_s:
            raise Refusal(f"{', '.join(waiting)} did not start in time; see {lab.files.logs}")
        time.sleep(0.05)
        try:
            daemons = _healthy_daemons(lab)
        except Refusal as refusal:
            if refusal.code != "no_lab":
                raise
            if not _is_claimed(lab.files):
                raise Refusal(f"the lab could not start:\n{_tail(lab.files.log)}") from None
        else:
            waiting = [daemon.name for daemon in daemons if not daemon.listens]


def _healthy_daemons(lab: Lab) -> list[control.LabDaemon]:
    daemons = lab.state().daemons
    for daemon in daemons:
        if daemon.unexpected_exits:
            raise Refusal(f"{daemon.name} could not start:\n{_tail(lab.files.logs / f'{daemon.name}.log')}")
    return daemons


async def _wait_for_sites(lab: Lab) -> None:
    leader = LeaderConnection(admin_network(Home(lab.home)), patience_s=2.0)
    give_up_s, problem = time.monotonic() + _READY_WITHIN_S, ""
    with contextlib.closing(leader):
        while time.monotonic() < give_up_s:
            try:
                sites = await leader.call(GetSites(), list[SiteStatus])
            except OSError as error:
                problem = str(error)
            else:
                if all(site.reachable for site in sites):
                    return
                problem = f"no agent has joined from {', '.join(site.name for site in sites if not site.reachable)}"
            _healthy_daemons(lab)
            await asyncio.sleep(0.05)
    raise Refusal(f"the lab's daemons run, but {problem}; see {lab.files.logs}")


def _tail(log: Path) -> str:
    return "\n".join(log.read_text(errors="replace").splitlines()[-15:])
