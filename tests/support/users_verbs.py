"""A random chain, and a user who waits for, fetches, cancels, reruns and removes its legs as it runs.

Each leg changes the folder `d` in the submitted directory and in a folder of `--writes`. Half way it waits at a gate,
which tells it the number of its try and how to end. `Plain` says what one shared directory would hold after each try.
"""

import copy
import random
import re
import subprocess
from dataclasses import dataclass

from tests.support.command import TOWLINE
from tests.support.job_graphs import SCRIPTS, SHOW, TABLE, Plain, script_of, sorted_lines
from tests.support.lab import wait_until
from towline.client import Client
from towline.client.chains import descendants
from towline.protocol.jobs import ENDED

LEG = """#!/bin/bash
#SBATCH -n 1 -o /dev/null
umask 22
try=$(cat {gates}/try)
{before}
touch {gates}/ready$try
until [ -s {gates}/end$try ]; do sleep 0.05; done
[ $(cat {gates}/end$try) = complete ] || exit 1
{after}
{calls}
"""
SIDE_JOBS = ["", "", "sbatch -J plot -o /dev/null --wrap :", "sbatch -J post -o /dev/null --wrap 'sbatch tape'"]
FOLDERS = "own", "scratch"


@dataclass
class Try:
    leg: int
    number: int  # over all legs
    id: str
    start: dict  # this and `files` have a `Plain` for each of the folders
    files: dict | None = None  # as far as they count
    state: str = "running"
    is_removed: bool = False


def shown_in(folder):
    done = subprocess.run(["sh", "-c", SHOW], cwd=folder, capture_output=True, text=True)
    return sorted_lines(done.stdout.splitlines())


def by_path(lines):
    paths = {}
    for line in lines:
        paths.setdefault(re.match(r"[^ :]+", line)[0], []).append(line)
    return paths


class User:
    def __init__(self, towline, top, seed, legs=4):
        self.towline, self.draw, self.top = towline, random.Random(seed), top
        self.gates, self.scratch = top / "gates", top / "scratch"
        self.tries, self.line = [], []  # all of them, and those that count
        self.held = {}  # by place: the try whose files it has last got
        self.follower, self.reruns_left, self.looks = None, 2, 0
        self.changes = [[self._draw_changes() for _ in "12"] for _ in range(legs)]
        self.gates.mkdir()
        for folder in (towline.cwd, self.scratch):
            Plain.at_start().write_to(folder)
        self._write_scripts()

    def _draw_changes(self):
        def some():
            changes = [(self.draw.choice(list(SCRIPTS)), f"d/{name}") for name in self.draw.sample("abcde", 2)]
            return changes + [("append", TABLE)] * (self.draw.random() < 0.5)

        return {folder: some() for folder in FOLDERS}

    def _write_scripts(self):
        name = self.draw.choice(["gyre", "year{}"])
        (self.towline.cwd / "tape").write_text("#!/bin/sh\n#SBATCH -n 1 -o /dev/null\n")
        for leg, halves in enumerate(self.changes):
            own, scratch = ([script_of((*each, "$try") for each in half[f]) for half in halves] for f in FOLDERS)
            before, after = (f"{a}(cd {self.scratch}\n{b})" for a, b in zip(own, scratch, strict=True))
            is_last = leg + 1 == len(self.changes)
            calls = [self.draw.choice(SIDE_JOBS), f"sbatch -J {name.format(leg + 1)} leg{leg + 1}" * (not is_last)]
            self.draw.shuffle(calls)
            text = LEG.format(gates=self.gates, before=before, after=after, calls="\n".join(calls))
            (self.towline.cwd / f"leg{leg}").write_text(text)
        self.name = name.format(0)

    def run(self):
        (self.gates / "try").write_text("0")
        options = "--name", self.name, "--writes", self.scratch, "--env", f"TOWLINE_WRITABLE={self.gates}"
        self.first = self.say("submit", *options, "leg0").stdout.strip()
        self._begin(0, self.first)
        try:
            while self._step():
                pass
            self.say("wait", self.first)
            if self.follower:
                assert self.follower.wait(300) == 0
                assert shown_in(self.top / "followed") == self.line[-1].files["own"].shown()
                self.held[self.scratch] = self.line[-1]
            for place in (self.towline.cwd, self.top / "results", self._new_place()):
                self._fetch_chain(place)
        finally:
            if self.follower:
                self.follower.kill()
            self.towline("cancel", *(each.id for each in self.line if each.state == "running"), self.line[-1].id)

    def say(self, *words, **options):
        print("$ towline", *words)
        done = self.towline(*words, **options)
        print(done.stderr, end="")
        return done

    def _begin(self, leg, id=None):
        wait_until((self.gates / f"ready{len(self.tries)}").exists, 300)
        if id is None:
            with Client(self.towline.home) as client:
                made = (each.job for each in descendants(client, [self.line[-1].id]))
                [id] = (job.id for job in made if job.call.command.endswith(f"leg{leg}"))
        start = self.line[leg - 1].files if leg else {folder: Plain.at_start() for folder in FOLDERS}
        self.tries.append(new := Try(leg, len(self.tries), id, start))
        self.line[leg:] = [new]
        (self.gates / "try").write_text(str(len(self.tries)))
        self._await_side_jobs()
        print(f"job {id} is try {new.number}, of leg {leg}")

    def _await_side_jobs(self):
        """So that what a fetch advises still holds when it is followed."""
        with Client(self.towline.home) as client:
            while due := [
                job.id
                for job, _ in descendants(client, [self.first])
                if job.state not in ENDED and not re.search(r"leg\d+$", job.call.command)
            ]:
                client.wait(due)

    def _files_after(self, each, halves):
        files = copy.deepcopy(each.start)
        for folder in FOLDERS:
            for half in self.changes[each.leg][:halves]:
                files[folder].apply((*change, str(each.number)) for change in half[folder])
        return files

    def _step(self):
        """From one gate to the next. Returns whether there is one."""
        now = self.line[-1]
        self.say("wait", self.first, "--timeout", "0s", status=124)
        if self.draw.random() < 0.3:
            self.say("checkpoint", now.id)
            now.files = self._files_after(now, 1)
        if not (self.follower or self.reruns_left) or (not self.follower and self.draw.random() < 0.15):
            command = [TOWLINE, "fetch", "-f", self.first, self.top / "followed"]
            print("$", *command, "&")
            self.follower, self.reruns_left = subprocess.Popen(command, cwd=self.towline.cwd, env=self.towline.env), 0
        self._look_around()
        ending = self.draw.choice(["complete"] * 3 + ["fail", "cancel"] * bool(now.leg and self.reruns_left))
        if ending == "cancel":
            self.say("cancel", now.id)
        else:
            (self.gates / f"end{now.number}").write_text(ending)
        self.towline("wait", "--no-chain", now.id, status=int(ending != "complete"))
        now.state, now.files = ending, self._files_after(now, 2 if ending == "complete" else 1)
        is_last = now.leg + 1 == len(self.changes)
        if ending == "complete" and not is_last:
            self._begin(now.leg + 1)
        elif ending != "complete" or (self.reruns_left and self.draw.random() < 0.5):
            self.say("wait", self.first, status=int(ending != "complete"))
            self._look_around()
            again = self.draw.choice([now, *(each for each in self.line[1:] if not each.is_removed)])
            self.reruns_left -= 1
            self._begin(again.leg, self.say("rerun", again.id).stdout.strip())
        else:
            return False
        return True

    def _look_around(self):
        for _ in range(self.draw.randrange(3)):
            ended = [each for each in self.line[:-1] if not each.is_removed]
            verb = self.draw.choice(["chain", "chain", *["old leg", "remove"] * bool(ended)])
            place = self.draw.choice([self.towline.cwd, self.top / "results", self._new_place()])
            if verb == "chain":
                self._fetch_chain(place)
            elif verb == "old leg":
                self._fetch(self.draw.choice(ended), place, "--no-chain")
            elif (old := self.draw.choice(ended)) is not self.line[-2] or self.line[-1].files:
                self.say("remove", old.id)
                old.is_removed = True

    def _new_place(self):
        self.looks += 1
        return self.top / f"look{self.looks}"

    def _fetch_chain(self, place):
        if last := next((each for each in reversed(self.line) if each.files and not each.is_removed), None):
            self._fetch(last, place)

    def _is_behind(self, each, place):
        """Whether the place has had a later leg, of whichever try."""
        return place in self.held and self.held[place].leg > each.leg

    def _holds_completed_leg(self, place):
        return any(each is self.held.get(place) and each.state == "complete" for each in self.line)

    def _holds_discarded_try(self, place):
        return all(each is not self.held.get(place) for each in self.line)

    def _fetch(self, each, place, *options):
        """A fetch removes no file, so a place that has had others may keep more than the leg has left."""
        is_own, was = place == self.towline.cwd, {top: shown_in(top) for top in (self.towline.cwd, self.scratch)}
        may_go_back = self._holds_completed_leg(place) if is_own else self._holds_discarded_try(place) and not options
        if self._is_behind(each, place) and not may_go_back:
            place, is_own = self._new_place(), False  # the later leg's files would count as the user's
        is_new = not place.exists()
        done = self.say("fetch", *options, each.id if options else self.first, place, status=None)
        if done.returncode:
            advice = re.search(r"Fetch job (\d+) there", done.stderr)
            assert is_own and advice, done.stderr
            assert shown_in(place) == was[place]
            self.say("fetch", "--no-chain", advice[1], place)
            each = next((other for other in self.tries if other.id == advice[1]), None) or self._leg_of(advice[1])
        self._check(each, place, "own", is_whole=is_new)
        is_due = shown_in(self.scratch) != was[self.scratch] or is_own or each is self.line[-1]
        if each.state == "running":  # a checkpoint leaves a path of `--writes` alone that has become another kind
            self.held[self.scratch] = each
        elif self._is_behind(each, self.scratch) and not self._holds_completed_leg(self.scratch):
            pass  # it may keep a later leg that has failed
        elif is_due and not self.follower:  # which writes there too
            self._check(each, self.scratch, "scratch", is_whole=False)

    def _leg_of(self, side_job):
        with Client(self.towline.home) as client:
            while not (legs := [each for each in self.tries if each.id == side_job]):
                side_job = client.wait([side_job])[0].submitter
        return legs[0]

    def _check(self, each, place, folder, *, is_whole):
        if self._holds_completed_leg(place) and self._is_behind(each, place):  # no place goes backwards
            each = self.held[place]
        wanted, found = by_path(each.files[folder].shown()), by_path(shown_in(place))
        paths = wanted.keys() | (found.keys() if is_whole else ())
        wrong = {path: (found.get(path), wanted.get(path)) for path in paths if found.get(path) != wanted.get(path)}
        assert not wrong, f"{place} differs from job {each.id}: {wrong}"
        assert not list(place.rglob("*.yours*")), place
        self.held[place] = each
