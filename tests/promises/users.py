"""Users who submit, watch, follow, cancel and fetch, and an auditor of the disks. All that they see is recorded."""

import concurrent.futures
import contextlib
import dataclasses
import shutil
import threading
import time

import msgspec

from tests.promises.disks import Missing, Unseen, chunks_of
from tests.promises.record import AGAIN, now_s, wait_for
from tests.promises.workload import digest, names_in, progress, summary
from tests.support.scenario import files_of
from towline.client import Client, Line, Refusal

ENDED = ("completed", "failed", "cancelled")


class Stopped(Exception):
    pass


class Users:
    """Jobs go by their names here. Whatever fails is recorded and tried again, until `close`."""

    def __init__(self, home, recorder, workload, look_at_disks):
        self.statuses = {}  # the newest of each job that has not been removed
        self.ids = {}
        self._heard_s = 0.0
        self._look_at_disks, self._recorder, self._workload = look_at_disks, recorder, workload
        self._closed, self._removed = threading.Event(), set()
        self._rerun = set()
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
            asked_s = now_s()
            try:
                return call()
            except Exception as error:
                self._record_error(what, job, asked_s, error)

    def _record_error(self, what, job, asked_s, error):
        self.pause(0)
        documented = isinstance(error, Refusal | ConnectionError)
        facts = {"code": getattr(error, "code", ""), "text": repr(error), "documented": documented}
        self._recorder.add("error", job=job, what=what, asked_s=asked_s, **facts)
        self.pause(0.3)

    def _attempt(self, what, job, call):
        """For a call that must not be repeated. Returns what it returns for the client, or None."""
        asked_s = now_s()
        try:
            return call(self._client)
        except Exception as error:
            return self._record_error(what, job, asked_s, error)

    def insist(self, what, job, call):
        """Returns what `call` returns for the client, once that works."""
        return self._insist(what, job, lambda: call(self._client))

    def submit(self, key, shape, members=0, keep_inputs=False):
        """With `members`, an array. Returns the jobs' names."""
        job, names = self._workload.job(key, shape, members), names_in(key, members)
        for name in names:
            self._recorder.add("submitting", job=name, shape=shape.name, **dataclasses.asdict(shape))
        for _ in range(2):  # the second time as a user who missed the answer
            ids = self._insist("submit", key, lambda: self._client.submit(job))
            for name, id in zip(names, ids, strict=True):
                self._recorder.add("acknowledged", job=name, ids=[id])
                self.ids[name] = id
        for name in () if keep_inputs else names:
            shutil.rmtree(self._recorder.directory / "submitted" / name)
        return names

    def rerun(self, name, shape, from_checkpoint):
        """Returns the new job's name, or None if the request failed. Any job that it made then runs unjudged."""
        self._recorder.add("rerunning", job=name)
        self._rerun.add(name)
        asked_s, again, old_ids = now_s(), name + AGAIN, [self.ids[name]]
        ids = self._attempt("rerun", name, lambda client: client.rerun(old_ids, from_checkpoint=from_checkpoint))
        if not ids:
            return None
        facts = {"shape": shape.name, "goes_on_from": name if from_checkpoint else None, **dataclasses.asdict(shape)}
        self._recorder.add("submitting", job=again, at_s=asked_s, **facts)
        self._recorder.add("acknowledged", job=again, ids=ids)
        [self.ids[again]] = ids
        return again

    def run(self, key, shape, members=0, **options):
        for name in self.submit(key, shape, members):
            self.collect(name, **options)

    def collect(self, name, follow=False, remove=False, peek=False):
        following, peeked = self.start(self._follow, name) if follow else None, 0
        while not (job := self.statuses.get(name)) or job.state not in ENDED:
            if peek and job and len(job.checkpoints) > 2 * peeked:
                peeked = len(job.checkpoints)
                self.peek(name)
            self.pause(0.05)
        if job.state == "completed":
            self.fetch(name)
        elif job.checkpoints:
            self.peek(name)
        if following:
            following.result()
        story = self._insist("history", name, lambda: self._client.story(job.id))
        self._recorder.add("history", job=name, lines=[(line.kind, line.text) for line in story])
        if remove:
            self.pause(1.0)  # for the auditor
            self._recorder.add("removing", job=name)
            self._removed.add(name)
            while name in self.statuses:  # so that nobody else asks for it any more
                self.pause(0.05)
            with contextlib.suppress(Refusal, ConnectionError):
                self._client.remove([self.ids[name]])

    def remove_all(self):
        for name in self.statuses:
            self._recorder.add("removing", job=name)
            self._removed.add(name)
        self._insist(
            "remove", None, lambda: (ids := [job.id for job in self._client.jobs()]) and self._client.remove(ids)
        )

    def cancel(self, name):
        self._recorder.add("cancelling", job=name)
        [status] = self._insist("cancel", name, lambda: self._client.cancel([self.ids[name]]))
        self._recorder.add("cancel answered", job=name, state=status.state)

    def signal(self, name, number):
        self._recorder.add("signal asked", job=name, number=number)
        if self._attempt("signal", name, lambda client: client.signal([self.ids[name]], number)):
            self._recorder.add("signal taken", job=name, number=number)

    def fetch(self, name):
        self._recorder.add("fetched", job=name, **summary(*self._read(name)))

    def peek(self, name):
        """At a job that has a checkpoint, and no final output that counts as right."""
        self._recorder.add("peeked", job=name, **progress(*self._read(name)))

    def _read(self, name):
        directory = self._recorder.directory / "fetched" / name
        self._insist("fetch", name, lambda: self._client.fetch(self.ids[name], directory))
        stdout = self._insist("logs", name, lambda: b"".join(self._client.logs(self.ids[name])))
        files = files_of(directory)
        shutil.rmtree(directory)
        return stdout.decode(errors="replace"), files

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
            for job in jobs:
                job.spent = job.last_output = None  # these change with every second, and no promise covers them
                if job.name in self._rerun and job.id != self.ids[job.name]:
                    job.name += AGAIN
            if listed != (listed := sorted((job.name, job.id) for job in jobs)) or asked_s % 2 < 0.2:
                self._recorder.add("listed", asked_s=asked_s, jobs=listed)
            for job in jobs:
                if job.name not in self._removed and job != self.statuses.get(job.name):
                    facts = msgspec.json.decode(msgspec.json.encode(job))
                    self._recorder.add("status", job=job.name, unchanged_until_s=asked_before_s, status=facts)
            self.statuses = {job.name: job for job in jobs if job.name not in self._removed}
            self._heard_s = asked_s
            self.pause(0.15)

    def come_to_rest(self, tasks, live_ranks, within_s):
        """Once all faults have ended: lets the users finish, and records what is then alive and on disk."""
        self._recorder.add("healed")
        if concurrent.futures.wait(tasks, timeout=within_s).not_done:
            return False
        self._recorder.add("finished")
        wait_for(lambda: all(len(sites) > 1 for sites in self.audit(self.roots(), "audited at rest")), within_s, 2)
        completed = [name for name, job in self.statuses.items() if job.state == "completed"]
        concurrent.futures.wait([self.start(self.fetch, name) for name in completed], timeout=within_s)
        wait_for(lambda: not live_ranks(), within_s)
        self._recorder.add("census", ranks=live_ranks())
        return True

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
        with self._look_at_disks() as disks:
            for name, what, root in roots:
                sites, unseen, printed = [], [], {}
                for site in disks:
                    try:
                        sites += [site] * disks[site].holds(root)
                    except Unseen:
                        unseen.append(site)
                if sites and what == "checkpoint":
                    with contextlib.suppress(Missing, Unseen):
                        printed = disks[sites[0]].printed_bytes(root)
                facts = {"what": what, "root": root, "sites": sites, "unseen": unseen, "printed": printed}
                facts["missed"] = {site: disks[site].missed for site in disks if site not in sites + unseen}
                if len(sites) < 2:
                    facts["chunks"] = chunks_of(root, disks.values())
                self._recorder.add(event, job=name, began_s=began_s, **facts)
                found.append(sites)
            if moves := sum(getattr(part, "moves", 0) for site in disks.values() for part in site.parts):
                self._recorder.add("chunks followed", count=moves)
        return found

    def _audit_new_roots(self):
        audited = set()
        while True:
            started_s = time.monotonic()
            if fresh := self.roots() - audited:
                self.audit(fresh)
                audited |= fresh
            self.pause(min(1.0, 0.1 + 2 * (time.monotonic() - started_s)))
