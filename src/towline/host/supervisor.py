"""Runs this host's daemons, and starts again any that dies.

One supervisor serves one home on one host. It holds a lock on its pid file for as long as it lives, so a pid left
over from before a reboot is never signalled.
"""

import argparse
import contextlib
import ctypes
import fcntl
import os
import select
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from towline.host.clock import now_s
from towline.host.home import Home
from towline.host.removal import remove_tree
from towline.host.services import Service, services
from towline.host.toml import read_toml
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment

_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
RESTART_AFTER_S = 2.0
GRACE_S = 5.0


def _pid_file(home: Home) -> Path:
    return home.path / "run" / f"supervisor-{socket.gethostname()}.pid"


def _started_with(home: Home) -> Path:
    return _pid_file(home).with_suffix(".toml")


def as_started(home: Home) -> Home:
    """The home with the deployment.toml that the running daemons have read. An edit is copied in before `down`."""
    with contextlib.suppress(OSError, Refusal):
        if running_pid(home):
            home.deployment = read_toml(_started_with(home), Deployment)
    return home


def running_files(home: Home) -> list[Path]:
    """Copies of what the supervisors that run from this home have read, on whichever host."""
    copies = [file.with_suffix(".toml") for file in home.path.glob("run/supervisor-*.pid") if _holder_of(file)]
    return [copy for copy in copies if copy.exists()]


def running_deployments(home: Home) -> list[Deployment]:
    return [read_toml(copy, Deployment) for copy in running_files(home)]


def log_file(home: Home) -> Path:
    return home.make_private("logs") / "supervisor.log"


def end_notice(service: Service) -> str:
    """What the log says when that daemon has exited."""
    return f"{service.name} ended with status"


def keep_marker(home: Home) -> Path:
    """If this file exists, a temporary home is not deleted."""
    return home.path / "keep"


def stay_down_marker(home: Home) -> Path:
    """While this file exists, nothing starts this host's daemons."""
    return home.path / "run" / f"stay-down-{socket.gethostname()}"


def all_stay_down_markers(home: Home) -> list[Path]:
    return sorted(home.path.glob("run/stay-down-*"))


def binding_markers(home: Home, chosen: Sequence[Service]) -> list[Path]:
    """Those that keep these daemons down. Any host that shares the home could start daemons that belong to none."""
    in_batch = any(home.deployment.sites[each.site].daemons == "batch" for each in chosen)
    is_anywhere = in_batch or _has_no_host(home)
    return [each for each in all_stay_down_markers(home) if is_anywhere or each == stay_down_marker(home)]


def _has_no_host(home: Home) -> bool:
    return all(service.address.startswith("unix:") for service in services(home.deployment))


def refuse_if_staying_down(home: Home, chosen: Sequence[Service]) -> None:
    if binding_markers(home, chosen):
        raise Refusal("the daemons were stopped with `towline down --stay`: start them with `towline up --resume`")


def running_pid(home: Home) -> int | None:
    return _holder_of(_pid_file(home))


def refuse_second_host(home: Home) -> None:
    """A Unix socket in a shared home looks dead from any other host, whose daemons would then replace it."""
    if _has_no_host(home):
        for file in home.path.glob("run/supervisor-*.pid"):
            if file != _pid_file(home) and _holder_of(file):
                raise Refusal(
                    f"the deployment in {home.path} runs on {file.stem.removeprefix('supervisor-')}, and serves only "
                    "that host. Log in there. To move it, run `towline down` there first"
                )


def _holder_of(pid_file: Path) -> int | None:
    with contextlib.suppress(FileNotFoundError), pid_file.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return int(file.read() or 0) or None
    return None


def command(home: Home, chosen: Sequence[Service]) -> list[str]:
    return [sys.executable, "-m", __spec__.name, str(home.path), *(service.name for service in chosen)]


def start(
    home: Home, chosen: Sequence[Service], *, temporary: bool = False, pilot: Sequence[str] = ()
) -> subprocess.Popen[bytes]:
    """A `temporary` supervisor ends when its stdin closes, however its starter ends, and deletes the home.

    `pilot` is a command to start once beside the daemons. Its agent finds it, so a job need not wait for one.
    """
    refuse_if_staying_down(home, chosen)
    options = ["--temporary"] * temporary + (["--pilot", *pilot] if pilot else [])
    with open(log_file(home), "ab") as log:
        return subprocess.Popen(
            [*command(home, chosen), *options],
            stdin=subprocess.PIPE if temporary else subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd="/",
            start_new_session=True,
        )


def stop(home: Home) -> bool:
    """Returns whether one was running."""
    if (pid := running_pid(home)) is None:
        return False
    os.kill(pid, signal.SIGINT)
    deadline_s = now_s() + 4 * GRACE_S
    while running_pid(home) == pid:
        if now_s() > deadline_s:
            raise Refusal(f"the supervisor (process {pid}) does not stop")
        time.sleep(0.02)
    return True


def _supervise(home: Home, chosen: Sequence[Service], temporary: bool) -> None:
    running: dict[int, Service] = {}
    due_s = dict.fromkeys(chosen, 0.0)
    heard, doorbell = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(doorbell)
    for signum in (signal.SIGTERM, signal.SIGINT, signal.SIGCHLD):
        signal.signal(signum, lambda *_: None)
    # A batch system sends SIGTERM to every process. `run` then needs its deployment, to bring the job's files back.
    passing = {signal.SIGCHLD, signal.SIGTERM} if temporary else {signal.SIGCHLD}
    handles = {}  # kept so that Popen does not reap what `_reap` must see
    while True:
        for service in [service for service, at_s in due_s.items() if at_s <= now_s()]:
            try:
                handles[service] = service.start(home, prepare=end_with_parent)
            except (OSError, subprocess.SubprocessError) as error:
                _say(f"{end_notice(service)} 1, since it could not be started: {error}")
                due_s[service] = now_s() + RESTART_AFTER_S
            else:
                del due_s[service]
                running[handles[service].pid] = service
        ready = select.select([heard, 0] if temporary else [heard], [], [], RESTART_AFTER_S / 4 if due_s else None)[0]
        if 0 in ready or (ready and set(os.read(heard, 4096)) - passing):
            break
        for pid, status in _reap():
            if service_ended := running.pop(pid, None):
                handles[service_ended].returncode = status
                _say(f"{end_notice(service_ended)} {status}")
                due_s[service_ended] = now_s() + RESTART_AFTER_S
    _end_descendants(set(running))


def _say(text: str) -> None:
    """A log that takes no writes must not end the supervisor, which would take every daemon with it."""
    with contextlib.suppress(OSError):
        os.write(sys.stdout.fileno(), f"{time.ctime()}: {text}\n".encode(errors="replace"))


def end_with_parent() -> None:
    """Has the kernel kill a daemon when its supervisor dies.

    Otherwise the daemon would keep its port, so `up` would fail, and `down` could not stop it.
    """
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _reap() -> list[tuple[int, int]]:
    ended = []
    with contextlib.suppress(ChildProcessError):
        while (child := os.waitpid(-1, os.WNOHANG))[0]:
            ended.append((child[0], os.waitstatus_to_exitcode(child[1])))
    return ended


def _end_descendants(daemons: set[int]) -> None:
    """Ends every child process: daemons with SIGTERM, and others with SIGINT.

    The local provider's pilots become our children when their agent ends, and take SIGTERM as a mere warning.
    """
    deadline_s, asked = now_s() + GRACE_S, set[int]()
    while children := set(map(int, Path(f"/proc/self/task/{os.getpid()}/children").read_text().split())):
        for pid in children:
            if now_s() > deadline_s:
                os.kill(pid, signal.SIGKILL)
            elif pid not in asked:
                os.kill(pid, signal.SIGTERM if pid in daemons else signal.SIGINT)
        asked |= children
        time.sleep(0.005)
        _reap()


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("home", type=Path)
    parser.add_argument("names", nargs="+")
    parser.add_argument("--temporary", action="store_true")
    parser.add_argument("--pilot", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    home = Home(args.home)
    home.make_private("run")
    with open(os.open(_pid_file(home), os.O_WRONLY | os.O_CREAT, 0o600), "w") as pid_file:
        for _ in range(20):  # `running_pid` takes the lock for a moment
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(pid_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(0.01)
        else:
            sys.exit(f"towline: the daemons of {home.path} already run on this host")
        print(f"{os.getpid():<10}", file=pid_file, flush=True)  # over the last one, which takes no room on a full disk
        try:
            _started_with(home).write_bytes(home.file.read_bytes())
        except OSError:
            with contextlib.suppress(OSError):
                _started_with(home).unlink()
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
        if args.pilot:
            with open(home.path / "logs" / "pilots-local.log", "ab") as log:
                subprocess.Popen(args.pilot, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        _supervise(home, [each for each in services(home.deployment) if each.name in args.names], args.temporary)
        if args.temporary and not keep_marker(home).exists():
            remove_tree(home.path)
    os._exit(0)  # `run` waits for this process, and Python's own shutdown is slow


if __name__ == "__main__":
    main()
