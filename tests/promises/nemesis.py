"""Strikes a stage with seeded random faults: blindly, or at a moment that it spots from outside.

It stays within what Towline claims to survive, so it destroys a disk only when another site has all that counts.
"""

import contextlib
import functools
import itertools
import os
import random
import signal
import time
from pathlib import Path

from tests.promises.record import now_s, wait_for
from tests.promises.stage import SITES, TIMING
from tests.promises.users import ENDED
from towline.client import Refusal
from towline.store.api import StoreError
from towline.store.pack import read_table
from towline.store.server.blobs import digest_in_name

PHASES = ("launch", "cut", "copy", "restore", "output")
_LASTING = (
    "site_cut_off",
    "link_cut",
    "link_cut",
    "slow_gateway",
    "storage_full",
    "queue_down",
    "queue_hides",
    "freeze_pilots",
    "isolate_pilot",
)
_OF_NODES = ("node_disk_full", "node_no_store", "node_slow", "rank_stopped")
_LOOK_S = 4.0  # for a phase to come


class Nemesis:
    def __init__(self, stage, seed, only_disks=False, only_sickness=False, timing=TIMING):
        self._timing, self._repair_s = timing, 3 * timing.lease_s
        self._only_disks, self._only_sickness = only_disks, only_sickness
        self._stage, self._lab, self._luck = stage, stage.lab, random.Random(seed)
        self._daemons = [daemon.name for daemon in self._lab.state().daemons]
        self._deck, self._lasting, self._copied = [], [], set()
        self._storage_lost_s, self._replica_lost = 0.0, None

    def strike(self):
        """Deals from a shuffled deck, so that a short campaign meets every kind. Returns whether it hit anything."""
        if not self._deck:
            blind = [self._pilot] * 2 + [self._daemon] * 3 + [self._freeze, self._zombie, self._network, self._one_way]
            blind += [self._leader, self._clock, self._fill, self._queue, self._cancel, self._cancel_at_the_end]
            blind += [self._lose_storage, self._lose_replica, self._lose_agent_disk, self._power, self._one_process]
            blind += [self._fail_reads, self._slow_disk]
            self._deck = blind + [lambda phase=phase: self._in_phase(phase) for phase in PHASES]
            if self._only_disks:
                self._deck = [self._fail_reads, self._lose_storage, self._lose_replica, self._lose_agent_disk]
                self._deck += [self._fill, self._slow_disk, self._pilot]
            if self._only_sickness:
                self._deck = [functools.partial(self._sick_node, kind) for kind in _OF_NODES]
                self._deck += [self._hung_disk, self._flap, self._unheard_notice, self._unheard_notice]
            self._luck.shuffle(self._deck)
        try:
            label = self._deck.pop()()
        except Refusal as refusal:
            if refusal.code == "no_lab" or "no pilot" not in str(refusal):
                raise
            return False
        if label:
            self._stage.recorder.add("struck", label=label)
        return bool(label)

    def strike_a_disk(self):
        """A daemon comes back with an empty, old or damaged one. Returns whether that was allowed just now."""
        if label := self._luck.choice([self._lose_storage, self._lose_replica] * 2 + [self._lose_agent_disk])():
            self._stage.recorder.add("struck", label=label)
        return bool(label)

    def strike_for_good(self):
        """One loss that Towline should do without, at a telling moment and at the site where that is."""
        if not self._lasting:
            daemons = itertools.product(["kill", "lose_host", "freeze"], ["store", "gateway", "agent", "coordinator"])
            self._lasting = [*daemons, *(("disk_full", kind) for kind in ("store", "agent", "coordinator"))]
            self._lasting += [(kind, None) for kind in _LASTING]
            self._luck.shuffle(self._lasting)
        (kind, daemon), phase = self._lasting.pop(), self._luck.choice(["cut", "copy", "output", "launch"])
        while not (found := self._spot(phase)):
            phase = "run"
        site, pilot = found[1].host.split("-")[1], self._stage.pilot_of(found[1])
        other, one_way = self._luck.choice(sorted(set(SITES) - {site})), self._luck.random() < 0.5
        where = {"site": site, "source": site, "to": other, "one_way": one_way, "factor": 0.002}
        where |= {"daemon": self._one_of(daemon, site)} if daemon else {"pilot": pilot}
        with contextlib.suppress(Refusal):  # its pilot has just ended
            hit = self._lab.fault(kind, **where)
            self._stage.recorder.add("struck", label=f"{kind} {daemon or ''}".strip())
            return f"{hit} in {phase}"

    def roll_back(self):
        """Kills a pilot under a job that has a checkpoint. Returns whether a process was then restored."""
        if not (found := self._spot("run")) or not self._stage.users.statuses[found[0]].checkpoints:
            return False
        job, process = found
        with contextlib.suppress(Refusal):  # its pilot has just ended
            self._fault("kill_pilot", pilot=self._stage.pilot_of(process))
            self._stage.recorder.add("struck", label="pilot after a checkpoint")

        def is_restored():
            return any(each.parent for each in self._stage.processes(job))

        wait_for(lambda: is_restored() or job not in self._open_jobs(), 120.0)
        return is_restored()

    def preempt(self):
        with contextlib.suppress(Refusal):  # no pilot is busy, or it has just ended
            self._stage.recorder.add("struck", label=self._fault("preempt_pilot", pilot=self._busy_pilot()))

    def _while(self):
        """Within the lease, just past it, or past the patience too."""
        low, high = self._luck.choice([(0.1, 0.8), (0.1, 0.8), (0.8, 1.6), (1.8, 3.2)])
        return self._timing.lease_s * self._luck.uniform(low, high)

    def _fault(self, kind, **fields):
        self._lab.fault(kind, **{"duration_s": self._while(), **fields})
        return kind

    def _one_of(self, kind, site=""):
        return self._luck.choice([name for name in self._daemons if name.startswith(f"{kind}-{site}")])

    def _busy_pilot(self):
        return self._luck.choice([pilot.id for pilot in self._lab.busy()] or [""])

    def _pilot(self):
        kind = self._luck.choice(["expire_pilot", "preempt_pilot", "kill_pilot", "crash_pilot", "isolate_pilot"])
        return self._fault(kind, pilot=self._busy_pilot())

    def _freeze(self):
        duration_s = self._timing.lease_s * self._luck.uniform(1.1, 4)
        return self._fault("freeze_pilots", pilot=self._busy_pilot(), duration_s=duration_s)

    def _zombie(self):
        return self._fault("outlive_kill", pilot=self._busy_pilot(), duration_s=self._timing.lease_s * 4)

    def _one_process(self):
        """A rank, or one of the helpers beside it, is killed or stands still while its proxy lives on."""
        if not (found := self._spot("run")):
            return None
        with contextlib.suppress(OSError):
            node = (self._stage.proc / str(found[1].pid) / "ns/net").readlink()
            paths = [path for path in sorted(self._stage.proc.glob("[0-9]*")) if _is_on(path, node)]
            handle = os.open(self._luck.choice(paths), os.O_RDONLY)
            command = Path(f"/proc/self/fd/{handle}/cmdline").read_text()
            self._stage.recorder.add("signalling", job=found[0], host=found[1].host, command=command)
            try:
                signal.pidfd_send_signal(handle, number := self._luck.choice([signal.SIGKILL, signal.SIGSTOP]))
                if number == signal.SIGSTOP:
                    time.sleep(self._while())
                    signal.pidfd_send_signal(handle, signal.SIGCONT)
            finally:
                os.close(handle)
            return f"{number.name} to one process"

    def _power(self):
        if self._luck.random() < 0.3:
            self._stage.recorder.add("signalling")
            self._stage.cut_the_power()
            return "cold start"

    def _daemon(self):
        kind = self._luck.choice(["kill", "lose_host", "freeze"])
        daemon = self._one_of(self._luck.choice(["gateway", "agent", "agent", "store", "coordinator"]))
        return f"{self._fault(kind, daemon=daemon)} {daemon.partition('-')[0]}"

    def _leader(self):
        return self._fault("coordinator_crash")

    def _network(self):
        one, other = self._luck.sample(SITES, 2)
        kind = self._luck.choice(["site_cut_off", "site_cut_off", "link_cut", "slow_gateway"])
        return self._fault(kind, site=one, source=one, to=other, factor=0.002)

    def _one_way(self):
        one, other = self._luck.sample(SITES, 2)
        return "one-way " + self._fault("link_cut", source=one, to=other, one_way=True)

    def _clock(self):
        offset_s = self._luck.choice([-1, 1]) * 10 ** self._luck.uniform(0, 7)
        return self._fault("clock_step", site=self._luck.choice(SITES), offset_s=offset_s, duration_s=0)

    def _fill(self):
        kind = self._luck.choice(["site", "store", "agent", "coordinator"])
        if kind == "site":
            return self._fault("storage_full", site=self._luck.choice(SITES))
        return f"{self._fault('disk_full', daemon=self._one_of(kind))} {kind}"

    def _fail_reads(self):
        """An error is not damage, so this may strike every copy at once."""
        kind, duration_s = self._luck.choice(["store", "store", "agent", "coordinator"]), self._while()
        everywhere = [name for name in self._daemons if name.startswith(kind)]
        for daemon in everywhere if self._luck.random() < 0.5 else [self._one_of(kind)]:
            self._fault("disk_unreadable", daemon=daemon, duration_s=duration_s)
        return f"disk_unreadable {kind}"

    def _slow_disk(self):
        return self._fault("disk_slow", daemon=self._one_of("store"), factor=0.001)

    def _hung_disk(self):
        return self._fault("disk_hung", daemon=self._one_of("store"), duration_s=4 + self._while())

    def _sick_node(self, kind):
        duration_s = self._timing.lease_s * self._luck.uniform(2, 20)
        return self._fault(kind, pilot=self._busy_pilot(), factor=0.5, duration_s=duration_s)

    def _flap(self):
        site, away_s = self._luck.choice(SITES), 0.8 * self._timing.patience_s
        for _ in range(3):
            self._fault("site_cut_off", site=site, duration_s=away_s)
            time.sleep(away_s + self._luck.uniform(0.5, 3))
        return "flapping site"

    def _unheard_notice(self):
        """No order can reach a pilot during its notice."""
        if not (busy := self._lab.busy()):
            return None
        pilot = self._luck.choice(busy)
        away = self._luck.choice(["coordinator", f"agent-{pilot.site}"])
        for daemon in [name for name in self._daemons if name.startswith(away)]:
            self._fault("kill", daemon=daemon, duration_s=2 * self._timing.lease_s)
        return f"{self._fault('preempt_pilot', pilot=pilot.id)} with no {away.partition('-')[0]}"

    def _queue(self):
        kind = self._luck.choice(["queue_down", "queue_hides", "submit_times_out"])
        return self._fault(kind, site=self._luck.choice(SITES))

    def keep_old_disks(self):
        for daemon in self._daemons:
            if not daemon.startswith("gateway") and (daemon not in self._copied or self._luck.random() < 0.2):
                try:
                    self._lab.fault("copy_disk", daemon=daemon)
                    self._copied.add(daemon)
                except Refusal as refusal:
                    if "has no disk" not in str(refusal):  # it has just been wiped
                        raise

    def _lose_disk(self, daemon):
        kind = self._luck.choice(["wipe", "disk_damaged", *["rewind"] * (daemon in self._copied)])
        return f"{self._fault(kind, daemon=daemon, duration_s=self._luck.uniform(0, 2))} {daemon.partition('-')[0]}"

    def _lose_agent_disk(self):
        return self._lose_disk(self._one_of("agent"))

    def _lose_storage(self):
        site, users = self._luck.choice(SITES), self._stage.users
        if now_s() < self._storage_lost_s + self._repair_s or not users.has_fresh_news():
            return None
        if not all(set(sites) - {site} for sites in users.audit(users.roots(), "audited before a loss")):
            return None
        began_s, chunks = now_s(), None
        if (draw := self._luck.random()) < 0.25:
            label = self._fault("storage_lost", site=site, duration_s=1.0)
        elif draw < 0.5:
            label, chunks = "damaged chunks", self._damage_chunks(site)
        else:
            label = self._lose_disk(self._one_of("store", site))
        self._stage.recorder.add("destroyed", site=site, began_s=began_s, chunks=chunks)
        self._storage_lost_s = now_s()
        return label

    def _damage_chunks(self, site):
        """Under a running server: some files are deleted, and some get one wrong byte. Returns their chunks."""
        hit = []
        with contextlib.suppress(FileNotFoundError):
            for path in sorted(self._lab.home.glob(f"sites/{site}/store-*/chunks/*/*")):
                if (draw := self._luck.random()) < 0.2:
                    hit.append(_chunks_in(path))
                if draw < 0.1:
                    path.unlink()
                elif draw < 0.2:
                    with path.open("r+b") as file:
                        os.pwrite(file.fileno(), bytes(255 - byte for byte in file.read(1)), 0)
        return _all_of(hit)

    def rot(self, site):
        """Under running servers, bits flip anywhere in files and packs, whose sizes and times stay."""
        users, began_s, hit = self._stage.users, now_s(), []
        if not all(set(sites) - {site} for sites in users.audit(users.roots(), "audited before a loss")):
            return
        for path in sorted(self._lab.home.glob(f"sites/{site}/store-*/chunks/*/*")):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                before = os.fstat(file.fileno())
                if before.st_size and self._luck.random() < 0.3:
                    hit.append(_chunks_in(path))
                    offset = self._luck.randrange(before.st_size)
                    os.pwrite(file.fileno(), bytes(1 ^ byte for byte in os.pread(file.fileno(), 1, offset)), offset)
                    os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))
        facts = {"site": site, "chunks": _all_of(hit), "began_s": began_s, "lease_s": self._timing.lease_s}
        self._stage.recorder.add("rotted", **facts)
        self._stage.recorder.add("struck", label="silent rot")

    def strike_sparing_stores(self):
        """Any fault that destroys no store's data."""
        self._storage_lost_s = float("inf")
        return self.strike()

    def strike_sparing_daemons(self):
        try:
            label = self._luck.choice([self._pilot, self._pilot, self._freeze, self._network])()
        except Refusal as refusal:
            if "no pilot" not in str(refusal):
                raise
        else:
            self._stage.recorder.add("struck", label=label)

    def _lose_replica(self):
        """One at a time, and as the manual says: only once the last has logged that it votes."""
        if sum(name.startswith("coordinator") for name in self._daemons) == 1:  # its other copies are in the stores
            if now_s() < self._storage_lost_s + self._repair_s or not self._stage.users.has_fresh_news():
                return None
            self._storage_lost_s = now_s()
        elif self._replica_lost:
            log, size_bytes = self._replica_lost
            if b"the etcd member votes" not in log.read_bytes()[size_bytes:]:
                return None
        daemon = self._one_of("coordinator")
        label, log = self._lose_disk(daemon), self._lab.files.logs / f"{daemon}.log"
        self._replica_lost = log, log.stat().st_size
        return label

    def _open_jobs(self):
        users = self._stage.users
        return [name for name, job in users.statuses.items() if job.state not in ENDED and name in users.ids]

    def _cancel(self, job=None):
        if job or (self._luck.random() < 0.5 and (job := self._luck.choice(self._open_jobs() or [None]))):
            self._stage.cancels.append(self._stage.users.start(self._stage.users.cancel, job))
            return "cancel"

    def _cancel_at_the_end(self):
        if found := self._spot("output"):
            time.sleep(self._luck.uniform(0, 0.5) ** 2)
            return f"{self._cancel(found[0])} at the end"

    def _in_phase(self, phase):
        if phase == "restore":
            self._fault("kill_pilot", pilot=self._busy_pilot())
        if not (found := self._spot(phase)):
            return None
        process = found[1]
        site, victim = process.host.split("-")[1], self._luck.choice(["pilot"] * 3 + ["leader", "store", "agent"])
        time.sleep(self._luck.uniform(0, 0.4 if phase == "output" else 0.1) ** 2)
        if victim == "pilot":
            self._fault(
                self._luck.choice(["kill_pilot", "kill_pilot", "crash_pilot", "expire_pilot"]),
                pilot=self._stage.pilot_of(process),
            )
        elif victim == "leader":
            self._leader()
        else:
            for daemon in self._daemons:
                if daemon.startswith(f"{victim}-{site}"):
                    self._fault("kill", daemon=daemon, duration_s=self._luck.uniform(0, 2))
        return f"{victim} in {phase}"

    def _spot(self, phase):
        """Waits for a job to be in that phase. Returns its name and one of its processes."""
        since_s = now_s()

        def is_in_phase(process):
            if phase == "launch":
                return process.born_s > since_s and not process.parent
            if phase == "restore":
                return process.born_s > since_s and process.parent
            if phase == "output":
                return process.notes[-1].kind == "e" and process.notes[-1].at_s > since_s
            if process.notes[-1].at_s < now_s() - 0.5:
                return False
            return phase == "run" or self._is_parked(process)

        def look():
            for job in self._open_jobs():
                for process in filter(is_in_phase, self._stage.processes(job)):
                    return job, process

        found = wait_for(look, _LOOK_S, 0.005)
        if found and phase == "copy":  # until a chunk of this cut has reached its second site
            chunks, site = self._chunks(), found[1].host.split("-")[1]
            arrived = wait_for(lambda: {each for each, _ in self._chunks() - chunks} - {site}, _LOOK_S / 2, 0.005)
            return found if arrived else None
        return found

    def _is_parked(self, process):
        """It then sleeps in a signal handler, which the program itself never does."""
        with contextlib.suppress(OSError):
            status = (self._stage.proc / str(process.pid) / "status").read_text()
            return "State:\tS" in status and "SigBlk:\t0000000000000000" not in status

    def _chunks(self):
        with contextlib.suppress(FileNotFoundError):
            paths = self._lab.home.glob("sites/*/store-*/chunks/*/*")
            return {(path.parts[-5], path.stem) for path in paths if path.suffix != ".pack"}
        return set()


def _chunks_in(path):
    """Those in a store's file. None if it does not say, as a pack that is still being written does not."""
    if path.suffix != ".pack":
        return [digest] if (digest := digest_in_name(path.name)) else None
    with contextlib.suppress(StoreError), path.open("rb") as file:
        fd = file.fileno()
        places, _ = read_table(path.name, os.fstat(fd).st_size, lambda at, size_bytes: os.pread(fd, size_bytes, at))
        return [place.digest for place in places]


def _all_of(files):
    """None stands for any chunk."""
    return None if None in files else sorted(set().union(*files))


def _is_on(process, node):
    """Shells and the children of ranks are left alone: a parent reports such a kill as a failure, also under mpiexec.

    A child of `popen` has its parent's name until it has started the shell.
    """
    with contextlib.suppress(OSError):
        parent = process.with_name((process / "stat").read_text().rpartition(")")[2].split()[1])
        name, parents_name = ((each / "comm").read_text().strip() for each in (process, parent))
        is_spared = name in ("sh", "wrapper") or parents_name in ("sh", "wrapper", "sharer")
        return (process / "ns/net").readlink() == node and not is_spared
