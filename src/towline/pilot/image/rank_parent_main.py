"""The parent of one incarnation's ranks on one node, run as a script so that it starts quickly.

It adopts whatever the ranks orphan, so all of the job's processes stay below it, and it kills them all once the proxy
hangs up, whether by choice or by dying. Its channel is descriptor 0; rank_parent.py is the other end.
"""

import contextlib
import ctypes
import marshal
import os
import resource
import select
import signal
import socket
import sys
from typing import Any, NoReturn

_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_CATCHABLE = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}
_prctl = ctypes.CDLL(None).prctl


def _become(request: dict[str, Any], stdio: list[int], rank_parent_pid: int) -> NoReturn:
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != rank_parent_pid:
        os._exit(1)
    os.setsid()
    os.chdir(request["cwd"])
    for number, fd in enumerate(stdio):
        os.dup2(fd, number)
    os.dup2(os.open(request["run_dir"], os.O_RDONLY), request["run_dir_fd"])
    if request["umask"] is not None:
        os.umask(request["umask"])
    for limit, soft in request["soft_limits"].items():
        resource.setrlimit(limit, (soft, resource.getrlimit(limit)[1]))
    for number in _CATCHABLE.difference(request["ignored"]):
        signal.signal(number, signal.SIG_DFL)
    os.execve(request["executable"], request["argv"], request["env"])


def _spawn(request: dict[str, Any], stdio: list[int]) -> tuple[str, int, int]:
    """Returns the pid and the errno of a failed exec."""
    rank_parent_pid = os.getpid()
    errors, error_sink = os.pipe()
    try:
        if (pid := os.fork()) == 0:
            try:
                _become(request, stdio, rank_parent_pid)
            except OSError as error:
                os.write(error_sink, b"%d" % (error.errno or 0))
            finally:
                os._exit(127)
    except OSError as error:
        os.close(errors)
        return "spawned", 0, error.errno or 0
    finally:
        os.close(error_sink)
    with open(errors, "rb") as file:
        return "spawned", pid, int(file.read() or 0)


def _serve(channel: socket.socket, wakeup: int) -> None:
    while True:
        ready = select.select([channel.fileno(), wakeup], [], [])[0]
        if wakeup in ready:
            os.read(wakeup, 4096)
            with contextlib.suppress(ChildProcessError):
                while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                    channel.send(marshal.dumps(("ended", *ended)))
        if channel.fileno() in ready:
            fds = socket.recv_fds(channel, 1, 4)[1]
            if not fds:
                return
            for fd in fds:
                os.set_inheritable(fd, False)
            request = marshal.loads(os.pread(fds[0], os.fstat(fds[0]).st_size, 0))
            reply = _spawn(request, fds[1:])
            for fd in fds:
                os.close(fd)
            channel.send(marshal.dumps(reply))


def _kill_all() -> None:
    """Kills all descendants. Orphans become our children, and only we can reap them, so no listed pid is stale."""
    with contextlib.suppress(ChildProcessError):
        while True:
            with open(f"/proc/self/task/{os.getpid()}/children") as file:
                for pid in map(int, file.read().split()):
                    with contextlib.suppress(ProcessLookupError):
                        os.killpg(pid, signal.SIGKILL)
                    os.kill(pid, signal.SIGKILL)
            os.wait()


def main() -> None:
    for number in _CATCHABLE:
        signal.signal(number, signal.SIG_IGN)
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)
    wakeup, wakeup_sink = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(wakeup_sink, warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    try:
        with contextlib.suppress(ConnectionError):
            _serve(socket.socket(fileno=os.dup(sys.stdin.fileno())), wakeup)
    finally:
        _kill_all()


if __name__ == "__main__":
    main()
