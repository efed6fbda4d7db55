"""Judges a record against the five promises. It reads no log of the product's, and imports none of its code."""

import functools
import itertools
import re
from collections import Counter, defaultdict
from typing import NamedTuple

from tests.promises.blows import signals_s, spans_of_blows, unexplained_exits
from tests.promises.coupled_rules import coupled_breaches
from tests.promises.delivering_rules import delivering_breaches, is_delivering
from tests.promises.drifting_rules import drifting_breaches
from tests.promises.record import AGAIN
from tests.promises.refusal_rules import false_errors
from tests.promises.steering_rules import steering_breaches
from tests.promises.workload import digest, own_input

ENDED = ("completed", "failed", "cancelled")
LAUNCH_S = 10.0  # a gang that is placed has all started within this time, unless a fault strikes
CALL_OFF_S = 2.0  # or the launch is called off half-way, and then what has started is dead within this time
_USERS_RULES = steering_breaches, coupled_breaches, drifting_breaches, delivering_breaches


class Breach(NamedTuple):
    promise: int  # 0: none of the five, but something that the manual says
    job: str
    text: str


def judge(record):
    breaches = [Breach(0, "", text) for text in _the_rest(record)]
    for submission in record.all("submitting"):
        job = JobRules(record, submission)
        rules = job.never_lost, job.ends_rightly, job.epochs_are_unique, job.whole_gangs, job.never_split, job.messages
        rules += job.placed_whole, job.started_as_placed, job.durable, job.resumes_from_newest
        rules += job.right_output, job.right_so_far
        for rule in (*rules, *(functools.partial(each, record, submission) for each in _USERS_RULES)):
            firsts = {}
            for promise, text in rule():
                firsts.setdefault(promise, text)
            breaches += [Breach(promise, job.name, text) for promise, text in firsts.items()]
    return breaches


def _the_rest(record):
    yield from false_errors(record)
    for each in record.all("outlasted"):
        if each.stuck_users:
            yield f"users {each.stuck_users} got nowhere until {each.at_s:.1f}, for the one fault {each.fault}"
    for census in record.all("census"):
        if census.ranks:
            yield f"ranks live on after every job has ended: {census.ranks}"
    at_rest_s = min((each.at_s for each in record.all("finished")), default=float("inf"))
    for revoked, served in itertools.product(record.all("revoked"), record.all("served")):
        if served.person == revoked.person and served.asked_s > (revoked.at_s if revoked.everywhere else at_rest_s):
            yield f"{served.person} was served at {served.at_s:.1f}, although revoked at {revoked.at_s:.1f}"
    for left in record.all("left over"):
        if left.what:
            yield f"long after every job was removed, this is left: {left.what}"
    slowed = {event.targets[0] for event in record.lab_events if event.event == "fault" and event.kind == "node_slow"}
    for log in (record.directory / "lab" / "logs").glob("coordinator-*"):
        for host in set(re.findall(r"node (\S+) at \S+ rests: it is slow", log.read_text(errors="replace"))) - slowed:
            yield f"{host} was taken for a slow node"
    for event in unexplained_exits(record):
        yield f"{event.daemon} exited by itself with {event.status} at {event.at_s:.1f}"


class JobRules:
    """Each rule yields the number of a promise, and how it was broken."""

    def __init__(self, record, submission):
        self.record, self.submission, self.name = record, submission, submission.job
        self.seen = record.all("status", self.name)
        self.last = self.seen[-1].status if self.seen else {"state": "unknown"}
        self.removed_s = min((event.at_s for event in record.all("removing", self.name)), default=float("inf"))
        self.source = getattr(submission, "takes_from", None)
        notes = record.notes(self.name)
        self.processes, self.gangs = list(notes.processes.values()), notes.gangs()

    def never_lost(self):
        acknowledgements = self.record.all("acknowledged", self.name)
        ids = {id for each in acknowledgements for id in each.ids}
        for listing in self.record.all("listed"):
            listed = {id for name, id in listing.jobs if name == self.name}
            ids |= listed
            after_acknowledgement = acknowledgements and acknowledgements[0].at_s < listing.asked_s
            if after_acknowledgement and not listed and listing.at_s < self.removed_s:
                yield 1, f"it was acknowledged, but is not listed at {listing.at_s:.1f}"
        if len(ids) > 1:
            yield 1, f"one key made the jobs {sorted(ids)}"
        since_output = itertools.dropwhile(lambda each: not is_delivering(each.status), self.seen)
        if len(outputs := {_root(each.status) for each in since_output}) > 1 + bool(
            getattr(self.submission, "deliver", ())
        ):
            yield 4, f"it had {len(outputs)} outputs, though only a delivery may replace one, and only once"
        for before, after in itertools.pairwise(self.seen):
            old, new = before.status, after.status
            if old["state"] in ENDED and new["state"] != old["state"]:
                yield 1, f"it was {old['state']}, and then {new['state']} at {after.at_s:.1f}"
            if old["state"] == "completed" and _root(old) != _root(new):
                yield 4, f"its final output changed at {after.at_s:.1f}"
            for promise, key, number in ((2, "incarnations", "epoch"), (4, "checkpoints", "number")):
                went_back = _newest(new, key, number) < _newest(old, key, number)
                if went_back and not (promise == 2 and self._lost_lone_disk(before.at_s, after.at_s)):
                    yield promise, f"its {key} went back at {after.at_s:.1f}"

    def _lost_lone_disk(self, since_s, until_s):
        """The manual then lets moves be forgotten, but no epoch be used again."""
        hosts = [each.machine for each in self.record.all("lone coordinator")]
        losses = [each for each in self.record.all("started") if each.lost and each.machine in hosts]
        return any(since_s < each.at_s < until_s for each in losses)

    def epochs_are_unique(self):
        """An incarnation is listed as it was placed. Only its network may change, while it is the newest."""
        shown, highest = {}, 0
        for seen in self.seen:
            listed = {each["epoch"]: each for each in seen.status["incarnations"]}
            if highest in shown and highest in listed:
                shown[highest] = {name: value for name, value in shown[highest].items() if name != "network"}
                shown[highest] |= {name: value for name, value in listed[highest].items() if name == "network"}
            for epoch, incarnation in listed.items():
                if shown.get(epoch, None if epoch <= highest else incarnation) != incarnation:
                    yield 2, f"its epoch {epoch} was used again, or out of order, at {seen.at_s:.1f}"
            shown, highest = listed, max([highest, *listed])

    def ends_rightly(self):
        state, reason = self.last["state"], self.last.get("reason")
        if state not in ENDED:
            yield 1, f"it is still {state} long after the last fault: {reason}"
        if state == "cancelled" and not self.record.all("cancelling", self.name):
            yield 1, "it is cancelled, but nobody asked for that"
        if state == "failed" and not self._explains(reason or ""):
            yield 1, f"it failed through no fault of its own: {reason}"
        if state == "completed" and self.submission.fail_at_step >= 0:
            yield 1, "it completed, although a rank exits with 3"
        if state == "failed" and 0 < len(self._noted("f")) <= self.submission.retries:
            yield 1, "it failed with a retry left"
        for answer in self.record.all("cancel answered", self.name):
            if state in ENDED and answer.state != state:
                yield 1, f"cancel answered {answer.state}, but it ended {state}"
        for process in self._noted("t"):
            yield 0, f"the queue's signal reached {process}"
        for process in self._noted("w"):
            yield 0, f"{process} saw a promise broken, at line {process.notes[-1].peer} of its source"

    def _explains(self, reason):
        """Whether it names what really befell the job: a planned exit, or the end of the job that it needs."""
        if reason and self._noted("f") and (self.last.get("exit_status") or "exited with status 3" in reason):
            return True
        ends = self.record.all("status", self.source)[-1:] if self.source else []
        return any(
            end.status["state"] in ("failed", "cancelled") and end.status["id"] in re.findall(r"\d+", reason)
            for end in ends
        )

    def _noted(self, kind):
        return [process for process in self.processes if any(note.kind == kind for note in process.notes)]

    def placed_whole(self):
        for incarnation in (each for seen in self.seen for each in seen.status["incarnations"]):
            if sum(incarnation["sites"].values()) != self.submission.ranks:
                yield 2, f"its epoch {incarnation['epoch']} was placed in part: {incarnation['sites']}"

    def started_as_placed(self):
        """Each start of a rank needs an incarnation of its own on that node. Only a job's end shows them all."""
        if self.last["state"] not in ENDED or self._may_have_forgotten_moves():
            return
        placed = {}
        for job in {self.name, self.name.removesuffix(AGAIN)}:  # a rerun shares its notes
            for each in (each for seen in self.record.all("status", job) for each in seen.status["incarnations"]):
                placed.setdefault((job, each["epoch"]), each.get("nodes"))  # an old one may have dropped their names
        for (rank, host), starts in Counter((each.rank, each.host) for each in self.processes).items():
            if starts > (times := sum(not nodes or host in nodes for nodes in placed.values())):
                yield 2, f"rank {rank} started {starts} times on {host}, where its job was placed {times} times"

    def _may_have_forgotten_moves(self):
        events = self.record.lab_events
        started = {each.daemon for each in events if each.event == "daemon started"}
        coordinators = [name for name in started if name.startswith("coordinator")]
        losses = [each for each in events if each.event == "fault" and each.kind in ("wipe", "rewind", "disk_damaged")]
        struck = [getattr(each, "targets", None) for each in losses if each.at_s > self.submission.at_s]
        return coordinators in struck or self._lost_lone_disk(self.submission.at_s, self.record.end_s)

    def whole_gangs(self):
        ended = self._noted("e")  # a rank that was cut after its last note makes no other
        for process in self.processes:
            early_s, late_s = process.born_s - LAUNCH_S, process.born_s + LAUNCH_S
            started = {other.rank for other in self.processes if early_s < other.born_s < late_s}
            started |= {other.rank for other in ended if process.parent and other.born_s < process.born_s}
            partial = len(started) < self.submission.ranks and late_s < self.record.end_s
            if partial and not (
                self._was_struck(process)
                or self._was_called_off(process)
                or self._was_cut_at_once(process, len(started))
            ):
                yield 2, f"{process} started in a gang of only {sorted(started)}"
        for gang in self.gangs:
            if len({process.rank for process in gang}) < len(gang):
                yield 2, f"messages passed between incarnations: {', '.join(map(str, gang))}"

    def _was_struck(self, process):
        """Around its start: by a cancel, its own program's failure, or a fault that can reach the job's nodes."""
        early_s, late_s = process.born_s - LAUNCH_S, process.born_s + LAUNCH_S
        hosts = self._hosts(process)
        own_s = [event.at_s for event in self.record.all("cancelling", self.name)]
        own_s += [note.at_s for each in self.processes for note in each.notes if note.kind == "f"]
        blows_s = [(at_s, at_s) for at_s in own_s]
        blows_s += spans_of_blows(self.record, hosts, reads_stores=bool(process.parent), process=process)
        blows_s += [(at_s, at_s + LAUNCH_S) for at_s in signals_s(self.record, hosts)]
        return any(start_s < late_s and early_s < end_s for start_s, end_s in blows_s)

    def _hosts(self, process):
        """Of every incarnation that it may belong to. None if no status names one."""
        before = [each.status for each in self.seen if each.at_s < process.born_s]
        first = _newest(before[-1], "incarnations", "epoch") if before else 0
        shown = [each.status for each in self.seen if each.unchanged_until_s < process.born_s + LAUNCH_S]
        placed = [
            each.get("nodes", ()) for status in shown for each in status["incarnations"] if each["epoch"] >= first
        ]
        return {host for nodes in placed if process.host in nodes for host in nodes} or None

    def _was_called_off(self, process):
        """Dying young is not enough: it got no message, and its job was placed whole and then stopped."""
        later = [each for each in self.record.all("alive") if each.began_s > process.born_s + CALL_OFF_S]
        later = [each for each in later if getattr(each, "host", process.host) == process.host]
        shown = [each.status for each in self.seen if process.born_s < each.at_s < process.born_s + LAUNCH_S]
        stopped = [each for each in shown if each["state"] in ("paused", "queued") and each["incarnations"]]
        whole = stopped and sum(stopped[0]["incarnations"][-1]["sites"].values()) == self.submission.ranks
        return whole and later and process.pid not in later[0].pids and not process.deliveries()

    def _was_cut_at_once(self, process, started):
        """A restored rank is seen only at its next note, so the rest may have been parked before they made one.

        Then this one is soon gone, or the census has enough ranks that no note names. And a whole gang resumes from it.
        """
        heirs = [gang for gang in self.gangs if any(each.parent is process for each in gang)]
        if not process.parent or all(len({each.rank for each in gang}) < self.submission.ranks for gang in heirs):
            return False
        seen = [each for each in self.record.all("alive") if each.began_s > process.born_s and process.pid in each.pids]
        if max([process.notes[-1].at_s, *(each.began_s for each in seen)]) < process.born_s + CALL_OFF_S:
            return True
        jobs = [each.job for each in self.record.all("submitting")]
        named = {each.pid for job in jobs for each in self.record.notes(job).processes.values()}
        return seen and started + len(set(seen[0].pids) - named) >= self.submission.ranks

    def never_split(self):
        """A gang is live from its first note until it last asks for a message and gets one.

        What a rank sends to itself does not count: MPICH copies that inside the process, and Towline never sees it.
        A gang that gets no message may be an older one that thawed late, unless it was restored from this one.
        """
        lives = []
        for gang in self.gangs:
            got = [(note.began_s, each) for each in gang for note in each.deliveries() if note.peer != each.rank]
            if got:
                lives.append((gang, *max(got, key=lambda pair: pair[0])))
        for (old, until_s, last), (new, _, _) in itertools.combinations(lives, 2):
            if until_s > new[0].born_s and {each.rank for each in old} & {each.rank for each in new}:
                text = f"{last} got a message at {until_s:.3f}, though {new[0]} of a newer gang had started"
                yield from ((2, text), (5, text))
        for (old, until_s, last), heir in itertools.product(lives, self.processes):
            if until_s > heir.born_s and heir.parent in old:
                text = f"{last} got a message at {until_s:.3f}, though {heir} had gone on from its gang's checkpoint"
                yield from ((2, text), (5, text))

    def messages(self):
        for gang in self.gangs:
            histories = {process.rank: process.history() for process in gang}
            sent = {rank: _by_peer(history, "s") for rank, history in histories.items()}
            for process in gang:
                if any(note.kind == "x" for note in process.notes):
                    yield 3, f"{process} got a damaged message"
                for peer, got in _by_peer(histories[process.rank], "rx").items():
                    if len(set(got)) < len(got):
                        yield 3, f"{process} got a message from rank {peer} twice"
                    elif peer in sent and got != sent[peer][process.rank][: len(got)]:
                        if set(got) - set(sent[peer][process.rank]):
                            yield 2, f"{process} got a message that only another epoch's rank {peer} had sent"
                        else:
                            yield 3, f"{process} missed a message from rank {peer}, or got one out of order"

    def _kept_until_s(self, audit):
        """When the root was last known to be one that must be kept."""
        shown = [each for each in self.seen if _root(each.status) == audit.root]
        sent = [each for each in self.seen if _root(each.status, "inputs") == audit.root]
        kept = 1 if audit.what == "checkpoint" and self._has_made_room(_newest(shown[0].status)) else 2
        for each in self.seen:
            if audit.what != "output" and each.status["state"] in ENDED:
                return each.unchanged_until_s
            if audit.what == "inputs" and sent and each.at_s > sent[-1].at_s and _root(each.status, "inputs"):
                return each.unchanged_until_s  # they have gained the files of the jobs that it needs
            if (
                audit.what == "checkpoint"
                and is_delivering(each.status)
                and not is_delivering(shown[0].status)
                and self._has_completed(each)
            ):
                return each.unchanged_until_s  # its output is all that a completed job keeps
            is_slimmed = shown and is_delivering(shown[-1].status) and each.at_s > shown[-1].at_s
            if is_slimmed and _root(each.status) != audit.root:  # an output, replaced before the job is shown as ended
                return each.unchanged_until_s
            if audit.what == "checkpoint" and _newest(each.status) >= _newest(shown[0].status) + kept:
                return each.unchanged_until_s
        return min(self.removed_s, self.record.all("listed")[-1].asked_s)

    def _has_made_room(self, number):
        """Under a quota, a job's history names the first checkpoint that goes early, and not those after it."""
        lines = [line for each in self.record.all("history", self.name) for line in each.lines]
        freed = [re.match(r"checkpoint (\d+) makes room", text) for kind, text in lines if kind == "freed"]
        has_gap = any(kind == "gap" for kind, _ in lines)
        return self.record.all("quota") and (has_gap or any(int(each[1]) <= number for each in freed if each))

    def _has_completed(self, seen):
        """As the manual defines that, although it is shown only after the delivery. Its output is audited by itself."""
        later = [each.status for each in self.seen if each.at_s >= seen.at_s]
        is_final = all(is_delivering(each) or each["state"] == "completed" for each in later)
        has_exited = self._noted("e") and all(each.born_s < seen.at_s for each in self.processes if each.deliveries())
        return is_final and has_exited

    def _begun_s(self, audit):
        """A time before any site was asked to confirm the root. Two cuts may be on their way at once."""
        earlier = [each for each in self.seen if each.at_s < audit.began_s and audit.what != "inputs"]
        counted = [each.at_s for each in earlier if _newest(each.status) <= _newest(earlier[-1].status) - 3]
        return max(self.submission.at_s, *counted, *self._first_reached_s(audit))

    def _first_reached_s(self, audit):
        """For each step that the root is known to come after, when its rank first made it."""
        completed, firsts_s = audit.what == "output" and self.last["state"] == "completed", {}
        for process in self.processes:
            printed = audit.printed.get(str(process.rank), 0)
            for note in process.notes:
                if note.kind == "p" and (completed or note.message[0] < printed):
                    firsts_s.setdefault((process.rank, note.peer), note.at_s)
        return [*firsts_s.values(), 0.0]

    def durable(self):
        for audit in self.record.all("audited", self.name):
            if len(audit.sites) < 2 and audit.at_s < self._kept_until_s(audit):
                since_s = self._begun_s(audit)
                losses = [each for each in self.record.all("destroyed") if _may_share_chunks(each, audit)]
                excused = {loss.site for loss in losses if since_s < loss.at_s and loss.began_s < audit.at_s}
                # A site may rely on a check of one lease before it was asked. No root here is large enough for more.
                rots = [each for each in self.record.all("rotted") if _may_share_chunks(each, audit)]
                excused |= {rot.site for rot in rots if since_s - rot.lease_s < rot.at_s and rot.began_s < audit.at_s}
                if len(excused | {*audit.sites, *audit.unseen}) < 2:
                    text = f"its {audit.what} {audit.root[:8]} counted, but is whole only at {audit.sites}"
                    yield 1 if audit.what == "inputs" else 4, f"{text} at {audit.at_s:.1f}"
        for audit in self.record.all("audited at rest", self.name)[-1:]:
            if len(audit.sites) < 2:
                yield 4, f"long after the last fault, its {audit.what} is whole only at {audit.sites}"

    def resumes_from_newest(self):
        old_job = getattr(self.submission, "goes_on_from", None)
        for audit in self.record.all("audited", self.name) + (self.record.all("audited", old_job) if old_job else []):
            counted_s = min((each.at_s for each in self.seen if _root(each.status) == audit.root), default=0)
            for process in self.processes:
                behind = process.printed_bytes < audit.printed.get(str(process.rank), 0)
                if behind and process.born_s > counted_s and process.deliveries():
                    yield 4, f"{process} resumed from before {audit.root[:8]}, which had counted by {counted_s:.1f}"

    def right_output(self):
        if self.last["state"] != "completed":
            return
        shape, results = self.submission.shape, self.record.all("fetched", self.name)
        [stock] = [each for each in self.record.all("stock") if each.shape == shape]
        twins = [each.job for each in self.record.all("submitting") if each.shape == shape]
        first = next((result for twin in twins for result in self.record.all("fetched", twin)), None)
        if not results:
            yield 4, "it completed, but its output could not be fetched"
        for result in results:
            if result.stdout != stock.stdout:
                yield 4, "its stdout differs from that under stock mpiexec"
            expected = stock.files | {"own": digest(own_input(self.name))}
            if self.source:
                given = [each.orders["order.0"] for each in self.record.all("fetched", self.source)]
                expected["taken/order.0"] = digest(given[0].encode()) if given else None
            if wrong := {name for name, _ in expected.items() ^ result.files.items()}:
                yield 4, f"these files differ from those under stock mpiexec: {sorted(wrong)}"
            if result.whole_stdout != first.whole_stdout:
                yield 4, f"its reductions differ from those of {first.job}"
            if any(followed.lines != result.lines for followed in self.record.all("followed", self.name)):
                yield 0, "its live output differs from what was committed"
            if self.submission.program != "restarter":  # which takes no notes
                yield from self.one_true_run(result.orders, self.submission.ranks)

    def right_so_far(self):
        for peek in self.record.all("peeked", self.name):
            for stock in (each for each in self.record.all("stock") if each.shape == self.submission.shape):
                if wrong := [name for name, log in peek.logs.items() if not stock.logs.get(name, "").startswith(log)]:
                    yield 4, f"what was fetched at {peek.at_s:.1f} is no part of an uninterrupted run: {wrong}"

    def one_true_run(self, orders, ranks):
        """The committed list of each rank's messages is one that the rank really lived, and the lists agree."""
        lived = {}
        for process in self._noted("e"):
            history = [note for note in process.history() if note.kind in "srx"]
            text = "".join(f"{note.kind} {note.peer} {note.message[0]} {note.message[1]}\n" for note in history)
            if orders.get(f"order.{process.rank}") == text:
                lived[process.rank] = _by_peer(history, "s"), _by_peer(history, "r")
        if missing := set(range(ranks)) - set(lived):
            yield 4, f"the files of ranks {sorted(missing)} tell of a run that did not happen"
        for one, other in itertools.product(lived, repeat=2):
            if lived[one][0][other] != lived[other][1][one]:
                yield 3, f"rank {other} did not get just what rank {one} sent it, in order"


def _may_share_chunks(loss, audit):
    """The loss of a whole disk names none."""
    lost, needed = getattr(loss, "chunks", None), getattr(audit, "chunks", None)
    return lost is None or needed is None or not set(lost).isdisjoint(needed)


def _by_peer(history, kinds):
    messages = defaultdict(list)
    for note in history:
        if note.kind in kinds:
            messages[note.peer].append(note.message)
    return messages


def _root(status, of="snapshot"):
    return (status.get(of) or {}).get("root")


def _newest(status, key="checkpoints", number="number"):
    return max((each[number] for each in status[key]), default=0)
