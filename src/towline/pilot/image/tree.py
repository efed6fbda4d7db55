"""Forks a rank's processes from one restorer, each with its parent, group and session. Blocking, so for threads.

Only a fork from a member leads into a session, and a leader that has ended needs a stand-in for a moment. A process
that shares pages is forked from its template once that has been filled (sharing.py), so the tree grows in waves.
"""

import contextlib
import os
import resource
import signal
import socket
import struct
from collections.abc import Container, Sequence

from towline.pilot.image.records import CannotRestore, ProcessImage, RankImage
from towline.pilot.process import layout, procfs
from towline.pilot.process.layout import SCRATCH_START
from towline.pilot.process.remote_process import Call, RemoteProcess

CLONE_PARENT, _WAIT_FOR_ANY_KIND, _PR_SET_CHILD_SUBREAPER = 0x8000, 0x40000000, 36
_UNSEEN = 0  # flags of a fork whose end sends no signal


class Tree:
    """All ids but those of a `RemoteProcess` are the program's. The caller must dismiss `everyone`."""

    def __init__(self, image: RankImage, root: RemoteProcess) -> None:
        self.everyone = [root]
        self.remotes: dict[int, RemoteProcess] = {}
        self._root, self._processes = root, {process.pid: process for process in image.processes}
        self._waiting = dict(self._processes)
        self._born_in = _sessions_of_birth(image.processes)
        self._sessions: dict[int, int | None] = {}  # where each process is so far
        self._stand_ins: dict[int, tuple[RemoteProcess, RemoteProcess]] = {}  # each with its parent
        if image.exit_status is None:  # or else the rank's first process has ended, and the root only serves to fork
            first = image.processes[0]
            self.remotes[first.pid], self._sessions[first.pid] = root, first.pid
            del self._waiting[first.pid]

    @property
    def is_grown(self) -> bool:
        return not self._waiting

    def grow(self, filled: Container[int]) -> None:
        """Forks all that can be forked while only these have their memory."""
        count = None
        while count != (count := len(self._waiting)):
            for process in list(self._waiting.values()):
                template = process.state and process.state.template
                if not template or template in filled:
                    self._try_to_add(process, template or None)

    def _try_to_add(self, process: ProcessImage, template: int | None) -> None:
        parent, session = self.remotes.get(process.parent), self._born_in[process.pid]
        if not parent and process.parent in self._processes:
            return
        if template and template != process.parent:
            remote = self._fork(self.remotes[template], CLONE_PARENT)
        elif session is None or (parent and self._sessions[process.parent] == session):
            remote = self._fork(parent or self._root, signal.SIGCHLD | (0 if parent else CLONE_PARENT))
        elif not template and (leader := self._leader_of(session, parent or self._root)):
            remote = self._fork_for_adoption(leader, parent)
        else:
            return
        self.remotes[process.pid], self._sessions[process.pid] = remote, session
        del self._waiting[process.pid]
        for each in (process.pid, process.parent):
            self._lead_if_due(each)

    def _lead_if_due(self, pid: int) -> None:
        """A leader first forks the children that it had before it left its session."""
        if pid not in self.remotes or self._processes[pid].session != pid or self._sessions[pid] == pid:
            return
        children = (child for child in self._waiting.values() if child.parent == pid)
        if self._sessions[pid] is None or all(self._born_in[child.pid] != self._sessions[pid] for child in children):
            self.remotes[pid].call(Call.SETSID)
            self._sessions[pid] = pid

    def _leader_of(self, session: int, forker: RemoteProcess) -> RemoteProcess | None:
        if session in self._processes:
            return self.remotes[session] if self._sessions.get(session) == session else None
        return self._stand_in(session, forker, Call.SETSID)

    def _stand_in(self, pid: int, forker: RemoteProcess, lead: Call) -> RemoteProcess:
        if pid not in self._stand_ins:
            self._stand_ins[pid] = self._fork(forker, _UNSEEN), forker
            self._stand_ins[pid][0].call(lead, 0, 0)
        return self._stand_ins[pid][0]

    def _fork(self, forker: RemoteProcess, flags: int) -> RemoteProcess:
        ours, theirs = socket.socketpair()
        with theirs, contextlib.ExitStack() as on_error:
            on_error.enter_context(ours)
            channel = forker.give(theirs.fileno())
            self.everyone.append(RemoteProcess(ours, forker.call(Call.FORK, channel, flags)))
            on_error.pop_all()
        return self.everyone[-1]

    def _fork_for_adoption(self, leader: RemoteProcess, parent: RemoteProcess | None) -> RemoteProcess:
        """Without a `parent`, the rank parent adopts it."""
        if parent:
            parent.call(Call.PRCTL, _PR_SET_CHILD_SUBREAPER, 1)
        helper = self._fork(leader, _UNSEEN)
        remote = self._fork(helper, signal.SIGCHLD)
        _end_unseen(helper, leader)
        if parent:
            parent.call(Call.PRCTL, _PR_SET_CHILD_SUBREAPER, 0)
        return remote

    def finish(self, rank_parent_pid: int) -> dict[int, int]:
        """Returns the program's ids by the host's, with those of the leaders that have ended."""
        if self._waiting:
            raise _cannot_rebuild(next(iter(self._waiting)))
        self._form_groups()
        host_pids = {pid: remote.pid for pid, remote in self.remotes.items()}
        host_pids |= {pid: remote.pid for pid, (remote, _) in self._stand_ins.items()}
        for stand_in, forker in reversed(self._stand_ins.values()):
            _end_unseen(stand_in, forker)
        if self._root not in self.remotes.values():
            self._root.dismiss()
        for pid, process in self._processes.items():
            found = procfs.stat(host_pids[pid])
            wanted = (
                host_pids.get(process.parent, rank_parent_pid),
                host_pids[process.group],
                host_pids[process.session],
            )
            if (found.parent, found.group, found.session) != wanted:
                raise _cannot_rebuild(pid)
        for pid, process in self._processes.items():
            if not process.state:
                _end_as_saved(self.remotes[pid], process.wait_status, self.remotes.get(process.parent))
        return {host_pid: pid for pid, host_pid in host_pids.items()}

    def _form_groups(self) -> None:
        """A group's founder may have left it, and does so last."""
        groups = {process.group for process in self._processes.values()}
        members = [process for process in self._processes.values() if process.session != process.pid]
        for process in members:
            if process.pid in groups:
                self.remotes[process.pid].call(Call.SETPGID, 0, 0)
        for process in sorted(members, key=lambda process: process.pid in groups):
            remote = self.remotes[process.pid]
            founder = self.remotes.get(process.group) or self._stand_in(process.group, remote, Call.SETPGID)
            remote.call(Call.SETPGID, 0, founder.pid)


def _sessions_of_birth(processes: Sequence[ProcessImage]) -> dict[int, int | None]:
    """None for a leader that may start in any. Its children show where it was, unless it has adopted them."""
    born_in = {process.pid: None if process.session == process.pid else process.session for process in processes}
    families = {process.pid: {process.pid} for process in processes}
    for process in reversed(processes):  # children before parents
        if process.parent in families:
            families[process.parent] |= families[process.pid]
    for process in reversed(processes):
        if process.parent in born_in and born_in[process.pid] not in families[process.parent]:
            born_in[process.parent] = born_in[process.parent] or born_in[process.pid]
    return born_in


def _cannot_rebuild(pid: int) -> CannotRestore:
    return CannotRestore(f"process {pid} cannot be given its parent and session again. Start it without a subreaper")


def _end_unseen(remote: RemoteProcess, parent: RemoteProcess) -> None:
    remote.post(Call.EXIT_GROUP, 0)
    remote.flush()
    parent.call(Call.WAIT4, remote.pid, 0, _WAIT_FOR_ANY_KIND)
    remote.dismiss()


def _end_as_saved(remote: RemoteProcess, wait_status: int, parent: RemoteProcess | None) -> None:
    """The parent has had its SIGCHLD, or else that is among its saved signals."""
    if os.WIFSIGNALED(wait_status):
        resource.prlimit(remote.pid, resource.RLIMIT_CORE, (0, 0))
        remote.post(Call.RT_SIGPROCMASK, signal.SIG_SETMASK, remote.write(SCRATCH_START, bytes(8)), 0, 8)
        remote.post(Call.KILL, remote.pid, os.WTERMSIG(wait_status))
    remote.post(Call.EXIT_GROUP, os.WEXITSTATUS(wait_status))
    remote.flush()
    remote.dismiss()
    if parent:
        parent.call(Call.WAITID, os.P_PID, remote.pid, 0, os.WEXITED | os.WNOWAIT)
        wanted = parent.write(SCRATCH_START, struct.pack("Q16x", layout.signal_bit(signal.SIGCHLD)))
        with contextlib.suppress(BlockingIOError):
            parent.call(Call.RT_SIGTIMEDWAIT, wanted, 0, wanted + 8, 8)
