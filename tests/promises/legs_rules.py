"""Judges the members of `legs.py`. Like `checker.py`, whose rules it reuses, it imports none of the product's code."""

import itertools
from collections import Counter
from types import SimpleNamespace

from tests.promises.checker import ENDED, Breach, JobRules
from tests.promises.workload import digest

_MAX_RANKS = 64  # as in chatter.h


def judge_members(record):
    breaches = []
    for member in record.all("member"):
        for number, name in enumerate(member.legs):
            leg = _Leg(record, member, number)
            rules = [leg.is_submitted_once, leg.never_lost]
            if leg.seen:
                rules += leg.ends_rightly, leg.epochs_are_unique, leg.never_split, leg.messages, leg.durable
                rules.append(leg.placed_whole)
                rules += leg.right_output, leg.keeps_what_counted, leg.puts_come_once, leg.delivers, leg.rests_when_held
            for rule in rules:
                breaches += [Breach(promise, name, text) for promise, text in itertools.islice(rule(), 2)]
    return breaches


def has_index_of_uncounted_work(arrivals):
    """The script only appends whole lines to it."""
    texts = [each.text for each in arrivals if each.file == "hist.index"]
    is_torn = any(text.rpartition("\n")[2] for text in texts)
    return is_torn or not all(later.startswith(earlier) for earlier, later in itertools.pairwise(texts))


class _Leg(JobRules):
    def __init__(self, record, member, number):
        facts = {"job": member.legs[number], "at_s": member.at_s, "deliver": True, "fail_at_step": -1, "retries": 0}
        super().__init__(record, SimpleNamespace(ranks=max(member.widths), **facts))
        self.member, self.number, self.results = member, number, record.all("fetched", self.name)

    def is_submitted_once(self):
        for repeat in self.record.all("changed repeat", self.name):
            if repeat.accepted:
                yield 1, "another job was accepted under its key"
        if not self.number:
            return
        earlier = self.member.legs[self.number - 1]
        for result in self.record.all("fetched", earlier):
            if (printed := result.orders[f"order.next.{self.number - 1}"].strip()) != self.last.get("alias"):
                yield 1, f"sbatch printed {printed} in a leg that completed, but that job is {self.last.get('alias')}"
        ends = [each for each in self.record.all("status", earlier) if each.status["state"] in ENDED]
        if any(not ends or process.born_s < ends[0].unchanged_until_s for process in self.processes):
            yield 0, f"it started before {earlier} had ended"

    def _explains(self, reason):
        """Only the loss of both copies of a file of its dataset may fail it, and its reason must then name the file."""
        return any(each.file in reason for each in self.record.all("spoiled everywhere", self.member.job))

    def right_output(self):
        [stock] = self.record.all("stock leg", self.name)
        if self.last["state"] == "completed" and not self.results:
            yield 4, "it completed, but its output could not be fetched"
        for result in self.results:
            if result.stdout != stock.stdout:
                yield 4, "its stdout differs from that under stock mpiexec"
            wrong = {name for name, _ in stock.files.items() ^ result.files.items() if not name.startswith("put.")}
            if wrong:
                yield 4, f"these files differ from those under stock mpiexec: {sorted(wrong)}"
            for step, ranks in enumerate(self.member.widths, self.number * len(self.member.widths)):
                orders = {f"order.{at}": result.orders.get(f"order.{step * _MAX_RANKS + at}") for at in range(ranks)}
                yield from self.one_true_run(orders, ranks)

    def keeps_what_counted(self):
        """The files `order.*` only grow and name the processes that wrote them, so redone work changes them."""
        saved = self.record.all("saved", self.name)
        for before, after in itertools.pairwise(saved):
            if behind := [name for name, (size, _) in before.orders.items() if after.orders.get(name, [-1])[0] < size]:
                yield 4, f"what was fetched at {after.at_s:.1f} is older than at {before.at_s:.1f}: {behind}"
        later = [each for leg in self.member.legs[self.number :] for each in self.record.all("fetched", leg)]
        for each, result in itertools.product(saved, later):
            for name, (size, content) in each.orders.items():
                if digest(result.orders.get(name, "")[:size].encode()) != content:
                    yield 4, f"{name} had counted by {each.at_s:.1f}, and was rolled back"

    def puts_come_once(self):
        """The script appends each file that it finds to `order.taken`, and removes it."""
        puts = [each for leg in self.member.legs[: self.number + 1] for each in self.record.all("put", leg)]
        for put, result in itertools.product(puts, self.results):
            times = result.orders.get("order.taken", "").split().count(put.file) + (put.file in result.files)
            events = [each for seen in self.record.all("status", put.job) for each in seen.status.get("events", ())]
            states = {event["state"] for event in events if event["what"] == put.file}
            allowed = {1} if put.accepted or "done" in states else {0} if "missed" in states else {0, 1}
            if not put.accepted and (put.code == "not_placed" or "nothing was put" in put.text):
                allowed = {0}  # any other error leaves the outcome open
            if times not in allowed:
                yield 0, f"the put of {put.file} took effect {times} times, and not {sorted(allowed)}"

    def delivers(self):
        arrivals = Counter((each.file, each.digest) for each in self.record.all("arrived", self.member.job))
        if not self.number and (repeated := sorted(name for (name, _), count in arrivals.items() if count > 1)):
            yield 0, f"these files were delivered more than once: {repeated}"
        if not self.number and has_index_of_uncounted_work(self.record.all("arrived", self.member.job)):
            yield 4, "a version of hist.index was delivered while open, or from work that was then rolled back"
        for result in self.results:
            output = result.files | {name: digest(text.encode()) for name, text in result.orders.items()}
            output = {name: each for name, each in output.items() if name.startswith(("hist.", "order.seen."))}
            wrong = {name for name, each in arrivals if name != "hist.index" and output.get(name, each) != each}
            if wrong:
                yield 4, f"these files were delivered while open, or from a run that did not count: {sorted(wrong)}"
            if ("hist.index", output["hist.index"]) not in arrivals:
                yield 4, "the last version of hist.index was never delivered"
            for there in self.record.all("destination", self.name):
                if lacking := sorted(output.keys() - there.files):
                    yield 4, f"it was shown as completed while its destination lacked {lacking}"

    def rests_when_held(self):
        for hold, process in itertools.product(self.record.all("held", self.name), self.processes):
            if hold.state == "queued" and any(hold.since_s < note.began_s < hold.at_s for note in process.deliveries()):
                yield 0, f"{process} got a message while its job was held"
