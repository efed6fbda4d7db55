"""Users who submit, watch, follow, cancel and fetch, and an auditor of the disks. All that they see is recorded."""

import concurrent.futures
import contextlib
import dataclasses
import shutil
import threading
import time

import msgspec

from tests.promises.disks import Missing, look_at_disks
from tests.promises.record import now_s
from tests.promises.workload import digest, summary
from tests.support.scenario import files_of
from towline.client import Client, Line, Refusal

ENDED = ("completed", "failed", "cancelled")


class Stopped(Exception):
    pass


class Users:
    """Jobs go by their names here. Whatever fails is recorded and tried again, until `close`."""

    def __init__(self, home, recorder, workload):
        self.statuses = {}  # the newest of each job that has not been removed
        self.ids = {}
        self._heard_s = 0.0
        self._home, self._recorder, self._workload = home, recorder, workload
        self._closed, self._removed = threading.Event(), set()
        self._client = Client(home, patience_s=5.0)
        self._pool, self._tasks = concurrent.futures.ThreadPoolExecutor(256), []
        self.start(self._watch)
        self.start(self._audit_new_roots)

    def start(self, work, *arguments, **options):
        self._tasks.append(self._pool.submit(work, *arguments, **options))
        return self._tasks[-1]

    def close(self):
        self._closed.set()
        self._client.close()
        for task in concurrent.futures.wait(self._tasks, timeout=10).done:
            with contextlib.suppress(Stopped, concurrent.futures.CancelledError):
                task.result()
        self._pool.shutdown(wait=False, cancel_futures=True)

    def pause(self, seconds):
        if self._closed.wait(seconds):
            raise Stopped

    def _insist(self, what, job, call):
        while True:
            self.pause(0)
            try:
                return call()
            except Exception as error:
                self.pause(0)
                documented = isinstance(error, Refusal | ConnectionError)
                code = getattr(error, "code", "")
                self._recorder.add("error", job=job, what=what, code=code, text=repr(error), documented=documented)
                self.pause(0.3)

    def submit(self, name, shape):
        job = self._workload.job(name, shape)
        facts = dataclasses.asdict(shape)
        self._recorder.add("submitting", job=name, shape=shape.name, **facts)
        for _ in range(2):  # the second time as a user who missed the answer
            ids = self._insist("submit", name, lambda: self._client.submit(job))
            self._recorder.add("acknowledged", job=name, ids=ids)
            self.ids[name] = ids[0]
        shutil.rmtree(job.input)

    def run(self, name, shape, follow=False, remove=False):
        self.submit(name, shape)
        self.collect(name, follow, remove)

    def collect(self, name, follow=False, remove=False):
        following = self.start(self._follow, name) if follow else None
        while name not in self.statuses or self.statuses[name].state not in ENDED:
            self.pause(0.05)
        if self.statuses[name].state == "completed":
            self.fetch(name)
        if following:
            following.result()
        if remove:
            self.pause(1.0)  # for the auditor
            self._recorder.add("removing", job=name)
            self._removed.add(name)
            while name in self.statuses:  # so that nobody else asks for it any more
                self.pause(0.05)
            with contextlib.suppress(Refusal, ConnectionError):
                self._client.remove([self.ids[name]])

    def cancel(self, name):
        self._recorder.add("cancelling", job=name)
        [status] = self._insist("cancel", name, lambda: self._client.cancel([self.ids[name]]))
        self._recorder.add("cancel answered", job=name, state=status.state)

    def fetch(self, name):
        directory = self._recorder.directory / "fetched" / name
        self._insist("fetch", name, lambda: self._client.fetch(self.ids[name], directory))
        stdout = self._insist("logs", name, lambda: b"".join(self._client.logs(self.ids[name])))
        self._recorder.add("fetched", job=name, **summary(stdout.decode(errors="replace"), files_of(directory)))
        shutil.rmtree(directory)

    def _follow(self, name):
        def read():
            pieces = self._client.follow([self.ids[name]])
            return b"".join(piece.data for piece in pieces if isinstance(piece, Line) and not piece.stderr)

        lines = self._insist("follow", name, read).splitlines(keepends=True)
        self._recorder.add("followed", job=name, lines=digest(b"".join(sorted(lines))))

    def _watch(self):
        """One call after another, so each answer must be at least as new as the last."""
        asked_s, listed = now_s(), None
        while True:
            asked_before_s = asked_s
            asked_s, jobs = self._insist("status", None, lambda: (now_s(), self._client.jobs()))
            if listed != (listed := sorted((job.name, job.id) for job in jobs)) or asked_s % 2 < 0.2:
                self._recorder.add("listed", asked_s=asked_s, jobs=listed)
            for job in jobs:
                if job.name not in self._removed and job != self.statuses.get(job.name):
                    facts = msgspec.json.decode(msgspec.json.encode(job))
                    self._recorder.add("status", job=job.name, unchanged_until_s=asked_before_s, status=facts)
            self.statuses = {job.name: job for job in jobs if job.name not in self._removed}
            self._heard_s = asked_s
            self.pause(0.15)

    def has_fresh_news(self):
        return now_s() - self._heard_s < 1.0

    def roots(self):
        """All that Towline has said is safe, and still needs."""
        roots = set()
        for name, job in self.statuses.items():
            if job.inputs and job.state not in ENDED:
                roots.add((name, "inputs", job.inputs.root))
            if job.snapshot and job.state != "cancelled":
                roots.add((name, "output" if job.state in ENDED else "checkpoint", job.snapshot.root))
        return roots

    def audit(self, roots, event="audited"):
        """Returns the sites at which each root is whole."""
        began_s, found = now_s(), []
        with look_at_disks(self._home) as disks:
            for name, what, root in roots:
                sites, printed = [site for site in disks if disks[site].holds(root)], {}
                if sites and what == "checkpoint":
                    with contextlib.suppress(Missing):
                        printed = disks[sites[0]].printed_bytes(root)
                self._recorder.add(event, job=name, what=what, root=root, sites=sites, began_s=began_s, printed=printed)
                found.append(sites)
        return found

    def _audit_new_roots(self):
        audited = set()
        while True:
            started_s = time.monotonic()
            if fresh := self.roots() - audited:
                self.audit(fresh)
                audited |= fresh
            self.pause(min(1.0, 0.1 + 2 * (time.monotonic() - started_s)))
