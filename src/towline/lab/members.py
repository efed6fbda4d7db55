"""Plays the trace's users: submits each member as a halo program of its shape, and cancels those that it should."""

import argparse
import contextlib
import itertools
import re
import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from towline.client import Client, Job
from towline.client.members import expand
from towline.host.clock import now_s
from towline.host.home import Home
from towline.lab.layout import Files, Plan
from towline.lab.record import Recorder
from towline.net.credentials import issue
from towline.protocol.base import JobId, Refusal
from towline.protocol.identity import Identity
from towline.sim.trace import Member

_PASSING_REFUSALS = ("storage", "lost", "busy", "full", "unreachable")
T = TypeVar("T")


class Users:
    def __init__(self, home: Home, record: Recorder, run: str, stack: contextlib.ExitStack) -> None:
        self._home, self._record, self._run, self._stack = home, record, run, stack
        self._clients: dict[str, Client] = {}
        self._jobs: dict[str, JobId] = {}
        self._input = Files(home.path).lab / "member-input"
        self._input.mkdir(exist_ok=True)
        shutil.copyfile(Path(__file__).with_name("halo.py"), self._input / "halo.py")

    def submit(self, members: list[Member]) -> None:
        """The members are one user's, so they go in one request, as an array does."""
        client = self._client(members[0].user)
        jobs = [job for member in members for job in expand(self._job(member))]
        try:
            ids = _insist(lambda: client.submit_members(jobs, key=f"{self._run}/{members[0].id}"))
        except Refusal as refusal:
            if len(members) == 1:
                return self._record.note("member refused", member=members[0].id, reason=str(refusal))
            for member in members:
                self.submit([member])
            return
        for member, id in zip(members, ids, strict=True):
            self._jobs[member.id] = id
            self._record.note("member submitted", member=member.id, job=id)

    def cancel(self, member: Member) -> None:
        if job := self._jobs.get(member.id):
            _insist(lambda: self._client(member.user).cancel([job], by_id=True))
            self._record.note("member cancelled", member=member.id, job=job)

    def _job(self, member: Member) -> Job:
        command = [sys.executable, "-S", "halo.py", msgspec.json.encode(member).decode()]
        time_text = f"{member.requested_s:.3f}s"
        return Job(command=command, ranks=member.ranks, name=member.id, input=str(self._input), time=time_text)

    def _client(self, user: str) -> Client:
        name = re.sub(r"[^A-Za-z0-9_]", "_", user)[:64] or "_"
        if name not in self._clients:
            if not self._home.credential(Identity("user", name)).exists():
                issue(self._home, Identity("user", name))
            self._clients[name] = self._stack.enter_context(Client(self._home.path, user=name))
        return self._clients[name]


def _insist(call: Callable[[], T]) -> T:
    """A user tries again when a fault is in the way."""
    while True:
        try:
            return call()
        except (OSError, Refusal) as error:
            if isinstance(error, Refusal) and error.code not in _PASSING_REFUSALS:
                raise
            time.sleep(1.0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--began", type=float, required=True, help="the start of the trace, on the boot-time clock")
    args = parser.parse_args()
    files = Files(args.home)
    members = msgspec.json.decode(files.plan.read_bytes(), type=Plan).trace.members
    acts = [(member.submit_s, "1 submit", member.user, member) for member in members]
    acts += [(max(m.cancel_s, m.submit_s), "2 cancel", m.user, m) for m in members if m.cancel_s is not None]
    acts.sort(key=lambda act: act[:3])
    with contextlib.ExitStack() as stack:
        users = Users(Home(args.home), Recorder(files.events, args.began), str(args.began), stack)
        for (at_s, verb, _), group in itertools.groupby(acts, key=lambda act: act[:3]):
            time.sleep(max(0.0, args.began + at_s - now_s()))
            due = [member for *_, member in group]
            if verb == "1 submit":
                users.submit(due)
            else:
                for member in due:
                    users.cancel(member)


if __name__ == "__main__":
    main()
