"""Users whose members are batch scripts that submit their next legs, read a dataset, and have history delivered.

Each member gets new forcing, so that no cache has it. Once it is acknowledged, its user spoils the sites' copies.
"""

import contextlib
import os
import random
import shutil
import subprocess

import msgspec

from tests.promises.record import now_s
from tests.promises.stage import SITES
from tests.promises.users import ENDED
from tests.promises.workload import FORCED, digest, summary
from tests.support.scenario import files_of
from towline.client import Job, Refusal

_HOLDERS = SITES[:2]
_FORCING_BYTES = 6_000_000, 300_000, 4_500_000, 9_000, 700_000, 100, 50_000, 1_200_000
_AT_ONE_SITE = "forcing.1"
_STOCK_QUEUE = 'srun() { mpiexec.mpich "$@"; }; sbatch() { :; }; . ./member.slurm >leg.out'


def datasets_of(directory, names):
    """One for each user, as the lab takes them."""
    paths = {name: {site: directory / "datasets" / site / name for site in _HOLDERS} for name in names}
    for path in (path for each in paths.values() for path in each.values()):
        path.mkdir(parents=True)
    return {name: {site: str(path) for site, path in each.items()} for name, each in paths.items()}


def add_users_of_legs(load, users, recorder, seed, names):
    subprocess.run(["mpicc.mpich", "-O2", FORCED, "-o", recorder.directory / FORCED.stem], check=True)
    for name in names:

        def run(key, name=name):
            _Member(users, recorder, name, key, random.Random(f"{seed}/{key}")).run()

        load.add_user_of_own_jobs(f"{name}-", run)


class _Member:
    def __init__(self, users, recorder, dataset, key, luck):
        self._users, self._recorder, self._dataset, self._key, self._luck = users, recorder, dataset, key, luck
        self._top = recorder.directory / "members" / key
        self._inputs, self._destination = self._top / "run", self._top / "delivered"
        self._copies = [recorder.directory / "datasets" / site / dataset for site in _HOLDERS]
        self._legs = [f"{key}-leg{number}" for number in range(luck.choice([1, 2, 2, 3]))]
        self._widths = luck.sample([2, 3, 4, 5, 7], 2)
        self._env = {
            "MEMBER": key,
            "LEGS": str(len(self._legs)),
            "WIDTHS": " ".join(map(str, self._widths)),
            "SUBMITS_AFTER": str(luck.randrange(2)),
            "SEED": str(luck.randrange(10**6)),
            "STEPS": str(luck.choice([12, 24, 40])),
            "FORCING": str(luck.choice(self._copies)),
        }
        self._inodes, self._puts, self._has_ended = {}, 0, False

    def run(self):
        self._prepare()
        self._run_with_stock_mpiexec()
        watching = self._users.start(self._watch_the_destination)  # whole legs may pass while a repeat is answered
        self._submit()
        self._spoil_the_dataset()
        ended = []
        for leg in self._legs:
            ended.append(leg)
            if self._see_through(leg).state != "completed":
                break
        for leg in self._legs[len(ended) :]:  # a leg that did not complete may have submitted the next
            if leg in self._users.insist("status", leg, lambda client: [job.name for job in client.jobs()]):
                ended.append(leg)
                self._see_through(leg, is_unwanted=True)
        self._has_ended = True
        watching.result()
        for leg in ended:
            self._users.collect(leg, remove=True)
        shutil.rmtree(self._top, ignore_errors=True)

    def _prepare(self):
        for number, size in enumerate(_FORCING_BYTES):
            name, data = f"forcing.{number}", self._luck.randbytes(size)
            for copy in self._copies:
                (copy / name).write_bytes(data)
        self._inputs.mkdir(parents=True)
        shutil.copy(self._recorder.directory / FORCED.stem, self._inputs)
        script = FORCED.with_name("member.slurm").read_text()
        (self._inputs / "member.slurm").write_text(script.replace("@RANKS@", str(max(self._widths))))
        for name in ("legs", "hist.index"):
            (self._inputs / name).touch()

    def _run_with_stock_mpiexec(self):
        work = shutil.copytree(self._inputs, self._top / "stock")
        for leg in self._legs:
            env = os.environ | self._env | {"PAUSE_MS": "0"}
            subprocess.run(["bash", "-c", _STOCK_QUEUE], cwd=work, env=env, stdin=subprocess.DEVNULL, check=True)
            result = summary((work / "leg.out").read_text(), files_of(work))
            self._recorder.add("stock leg", job=leg, stdout=result["stdout"], files=result["files"])

    def _submit(self):
        users, first, notes = self._users, self._legs[0], str(self._recorder.notes)
        (self._luck.choice(self._copies) / _AT_ONE_SITE).unlink()
        site = self._luck.choice(SITES)
        job = Job(
            command="member.slurm",
            name=first,
            key=self._key,
            input=str(self._inputs),
            datasets=[self._dataset],
            deliver=[f"{pattern}:{site}:{self._destination}" for pattern in ("hist.*", "order.seen.*")],
            checkpoint=self._luck.choice(["process", "process", "files"]),
            checkpoint_every="2s",
            env=self._env | {"PAUSE_MS": 100, "NOTES_AT": notes, "TOWLINE_WRITABLE": notes},
        )
        self._recorder.add("member", job=self._key, legs=self._legs, widths=self._widths, checkpoint=job.checkpoint)
        for _ in range(2):  # the second time as a user who missed the answer
            self._recorder.add("acknowledged", job=first, ids=users.insist("submit", first, lambda c: c.submit(job)))
        changed = msgspec.structs.replace(job, env=job.env | {"SEED": "-1"})
        while True:
            outcome = self._try(first, lambda client: client.submit(changed))
            self._recorder.add("changed repeat", job=first, **outcome)
            if outcome["accepted"] or outcome["code"] == "key_in_use":
                return
            users.pause(0.3)

    def _try(self, leg, call):
        """For a call that is not repeated."""

        def outcome(client):
            try:
                call(client)
            except (Refusal, ConnectionError) as error:
                return {"accepted": False, "code": getattr(error, "code", ""), "text": str(error)}
            return {"accepted": True}

        return self._users.insist("request", leg, outcome)

    def _spoil_the_dataset(self):
        """Files are purged, or rewritten with their old size and time. Now and then both copies of one are."""
        paths = [self._luck.choice(self._copies) / f"forcing.{number}" for number in self._luck.sample(range(8), 5)]
        if self._luck.random() < 0.12:
            self._recorder.add("spoiled everywhere", job=self._key, file="forcing.6")
            paths += [copy / "forcing.6" for copy in self._copies]
        for path in filter(os.path.exists, paths):
            before = path.stat()
            if self._luck.random() < 0.3:
                path.unlink()
            else:
                path.write_bytes(self._luck.randbytes(before.st_size))
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
            self._recorder.add("spoiled", job=self._key, file=str(path))

    def _see_through(self, leg, is_unwanted=False):
        users = self._users
        while leg not in users.statuses:
            users.pause(0.1)
        users.ids[leg] = users.statuses[leg].id
        steering = users.start(users.cancel if is_unwanted else self._steer, leg)
        while (job := users.statuses[leg]).state not in ENDED:
            users.pause(0.1)
        self._recorder.add("destination", job=leg, files=[path.name for path in self._destination.glob("[!.]*")])
        steering.result()
        return job

    def _watch_the_destination(self):
        while not self._has_ended:
            self._note_arrivals()
            self._users.pause(0.1)
        self._note_arrivals()

    def _note_arrivals(self):
        for path in sorted(self._destination.glob("[ho]*")):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                if self._inodes.get(path) != (inode := os.fstat(file.fileno()).st_ino):
                    self._inodes[path] = inode
                    data = file.read()
                    text = data.decode(errors="replace") if path.name == "hist.index" else None
                    self._recorder.add("arrived", job=self._key, file=path.name, digest=digest(data), text=text)

    def _steer(self, leg):
        while True:
            self._users.pause(self._luck.uniform(0.5, 4))
            if self._users.statuses[leg].state in ENDED:
                return
            self._luck.choice([self._put] * 3 + [self._fetch_checkpoint] * 4 + [self._hold])(leg)

    def _put(self, leg):
        self._puts += 1
        path = self._top / f"put.{self._puts}"
        path.write_text(f"{path.name}\n")
        outcome = self._try(leg, lambda client: client.put([self._users.ids[leg]], path))
        self._recorder.add("put", job=leg, file=path.name, **outcome)

    def _fetch_checkpoint(self, leg):
        if self._users.statuses[leg].snapshot:
            directory = self._top / "saved"
            self._users.insist("fetch", leg, lambda client: client.fetch(self._users.ids[leg], directory))
            orders = summary("", files_of(directory))["orders"]
            self._recorder.add("saved", job=leg, orders={k: [len(v), digest(v.encode())] for k, v in orders.items()})
            shutil.rmtree(directory)

    def _hold(self, leg):
        ids = [self._users.ids[leg]]
        [job] = self._users.insist("hold", leg, lambda client: client.hold(ids))
        since_s = now_s()
        self._users.pause(self._luck.uniform(0, 3))
        self._recorder.add("held", job=leg, since_s=since_s, state=job.state)
        self._users.insist("release", leg, lambda client: client.release(ids))
