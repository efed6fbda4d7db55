"""Plays one storm with one fault in the lab, under the default time-outs, and leaves a record."""

import concurrent.futures
import contextlib
import dataclasses
import math
import subprocess
import time
from pathlib import Path

from tests.promises.notes import Notes
from tests.promises.one_fault_draw import EARLIER_KILL_S, GROWTH_S, HOME, INTERVAL_S, OTHER_SITES, Fuse
from tests.promises.one_fault_rules import longest_s
from tests.promises.record import Recorder, now_s
from tests.promises.users import ENDED
from tests.support.lab import running_lab, site, trace
from towline.client import Client, Job, Refusal
from towline.lab.disk_faults import DiskSwitch
from towline.protocol.deployment import Timing

STEP_S, BYSTANDER = 0.1, "bystander"
_SOURCE = Path(__file__).with_name("programs") / "storm" / "member.c"
_RANKS, _GATEWAYS = 2, 2
_FIRST_PILOT_S, _START_S = 72.0, 75.0  # of the bystander, and of the members. A busy machine submits slowly
_NEVER_S = 40_000.0
_SMALL_KB = 100


def play(directory, storm, fault):
    """`fault` is None for the calm run."""
    recorder = Recorder(directory)
    (inputs := directory / "inputs").mkdir()
    subprocess.run(["mpicc.mpich", "-O2", _SOURCE, "-o", inputs / "member"], check=True)
    is_replicated = fault and fault.victim in ("leader", "site")
    options = {"stores": storm.hosts, "gateways": _GATEWAYS, "coordinators": 3 if is_replicated else 1}
    options |= {"agents": 2 if fault and fault.victim == "agent" else 1, "timing": Timing()}
    with running_lab(directory / "lab", _trace(storm, fault), shared=[str(recorder.notes)], **options) as lab:
        _Play(lab, recorder, inputs, storm, fault).run()


def _trace(storm, fault):
    count, begins_s = len(storm.members), _START_S + storm.work_s
    end_s = begins_s + storm.lead_s if storm.end == "wall" else _NEVER_S
    pilots = [{"site": HOME, "nodes": 1, "start_s": _FIRST_PILOT_S, "end_s": _NEVER_S}]
    pilots += [{"site": HOME, "nodes": 1, "start_s": _START_S, "end_s": end_s}] * count

    def one_site(name):
        wait_s = storm.queue_wait_s if name == storm.slots_site else _NEVER_S
        return site(
            name,
            wait_s=(wait_s, wait_s + 2),
            notice_s=storm.lead_s,
            kill_after_term_s=EARLIER_KILL_S if fault and fault.victim == "deadline" else 1.0,
            wall_limit_s=storm.wall_limit_s,
            node_limit=storm.node_limit(name),
            max_nodes_per_pilot=1,
            max_pilots_queued_or_running=64,
            node_bytes_s=1e9,
            storage_bytes_s=storm.hosts * storm.host_bytes_s,
        )

    sites = map(one_site, sorted([HOME, *OTHER_SITES]))
    fields = {"initial_pilots": pilots, "tell_bandwidths": storm.are_rates_told, "horizon_s": _NEVER_S}
    return trace(*sites, rtt_ms=10.0, link_bytes_s=storm.link_bytes_s, **fields)


class _Play:
    def __init__(self, lab, recorder, inputs, storm, fault):
        self._lab, self._recorder, self._inputs, self._storm, self._fault = lab, recorder, inputs, storm, fault
        self._client = Client(lab.home, patience_s=0.5)  # a leader's absence must not hold up the plan
        self._members = [f"m{number}" for number in range(len(storm.members))]
        self._notes = {name: Notes(recorder.notes / name) for name in [BYSTANDER, *self._members]}
        self._ids, self._seen, self._undo, self._undo_at_s = {}, {}, None, math.inf
        self._fuse = Fuse(storm, None)  # until the members run
        [began] = [event for event in lab.events() if event["event"] == "began"]
        self._begins_s = now_s() - (time.time() - began["unix_s"]) + _START_S + storm.work_s

    def run(self):
        storm, fault = self._storm, self._fault
        self._start_members()
        self._fuse = Fuse(storm, fault)
        self._watch_until(-GROWTH_S)
        self._tell_members("grow")
        self._watch_until(0.0)
        self._recorder.add("storm began")
        doomed = [self._pilot_of(name) for name in self._members]
        for pilot in doomed if storm.end == "notice" else ():
            self._lab.preempt(pilot)
        self._watch_until(max(storm.lead_s, storm.last_restart_s) + 2)
        self._watch_until(longest_s(storm, fault), self._do_all_run)
        self._recorder.add("storm ended")
        self._fuse = Fuse(storm, None)
        self._end_members()

    def _start_members(self):
        """The sites are drained meanwhile, so that the jobs take the first pilots, and ask for no others."""
        storm, client = self._storm, Client(self._lab.home, patience_s=120)
        for name in (HOME, *OTHER_SITES):
            client.drain(name)
        full_kb = round(storm.member_bytes / _RANKS / 1024)
        self._submit(client, BYSTANDER, _SMALL_KB, _SMALL_KB, time="10h", checkpoint_every=f"{INTERVAL_S:.0f}s")

        def submit_member(name, kind):
            first_kb, estimate = _SMALL_KB if kind == "grows" else full_kb, f"{storm.estimate_s(kind):.0f}s"
            self._submit(Client(self._lab.home, patience_s=120), name, first_kb, full_kb, time=estimate)

        with concurrent.futures.ThreadPoolExecutor(len(self._members)) as pool:
            list(pool.map(submit_member, self._members, storm.members))
        assert now_s() < self._begins_s - storm.work_s - _START_S + _FIRST_PILOT_S, "the submissions took too long"
        self._watch_until(_FIRST_PILOT_S - 0.5 - _START_S - storm.work_s)
        client.drain(HOME, draining=False)
        self._watch_until(-GROWTH_S, self._do_all_run)
        assert self._do_all_run(), "the members began too late"
        is_doomed = all(self._pilot_of(name).startswith("initial") for name in self._members)
        assert is_doomed or storm.end == "notice", "some members have begun on pilots that outlive the storm"
        client.checkpoint(list(self._ids.values()))  # as a job that has run for long has one, and so a known size
        for name in OTHER_SITES:
            client.drain(name, draining=False)

    def _submit(self, client, name, first_kb, full_kb, **options):
        env = {"NOTES": str(self._recorder.notes / name), "TOWLINE_WRITABLE": str(self._recorder.notes)}
        command = ["./member", str(first_kb), str(full_kb)]
        job = Job(
            command=command, ranks=_RANKS, input=str(self._inputs), name=name, env=env, software="site", **options
        )
        [self._ids[name]] = client.submit(job)

    def _tell_members(self, word):
        for name in self._notes:
            (self._recorder.notes / f"{name}.{word}").touch()

    def _last_note(self, name):
        processes = list(self._notes[name].read().processes.values())
        return processes and processes[-1].notes[-1]

    def _do_all_run(self):
        return all((note := self._last_note(name)) and note.at_s > now_s() - 1 for name in self._notes)

    def _pilot_of(self, name):
        host = list(self._notes[name].read().processes.values())[-1].host
        return [event["pilot"] for event in self._lab.events() if host in event.get("machines", ())][-1]

    def _watch_until(self, until_s, is_done=lambda: False):
        """Strikes and heals when that is due, and records each change of a job's status."""
        while (left_s := self._begins_s + until_s - now_s()) > 0 and not is_done():
            last_steps_s = (self._last_note(name).at_s - self._begins_s for name in self._members)
            if fault := self._fuse.take_if_due(now_s() - self._begins_s, last_steps_s):
                self._strike(fault)
            if self._undo and now_s() > self._undo_at_s:
                self._heal()
            if left_s > 1:
                self._look()
            time.sleep(min(left_s, 0.5))

    def _look(self):
        with contextlib.suppress(Refusal, OSError):  # no leader answers just now
            for job in self._client.jobs():
                facts = {"state": job.state, "checkpoints": len(job.checkpoints), "reason": job.reason}
                if self._seen.get(job.name) != facts:
                    self._seen[job.name] = facts
                    self._recorder.add("status", job=job.name, **facts)

    def _strike(self, fault):
        daemon = f"{fault.victim if fault.victim in ('gateway', 'agent') else 'store'}-{fault.site}-{fault.index}"
        pilot = self._pilot_of(self._members[fault.index]) if fault.victim in ("node", "deadline") else ""
        if fault.kind == "reads_hung":
            self._undo = _hang_reads(self._lab, fault.site, daemon)
        elif fault.kind == "route_lost":
            self._undo = _lose_route(self._lab, fault.site, daemon)
        else:
            duration_s = fault.lasts_s if fault.lasts_s < math.inf else None
            try:
                self._lab.fault(
                    fault.kind, site=fault.site * (not pilot), daemon=daemon, pilot=pilot, duration_s=duration_s
                )
            except Refusal as refusal:
                if "no pilot" not in str(refusal):  # it has just ended
                    raise
                return
        self._undo_at_s = now_s() + fault.lasts_s
        self._recorder.add("struck", fault=dataclasses.asdict(fault), pilot=pilot or None)

    def _heal(self):
        self._undo()
        self._undo = None

    def _end_members(self):
        """With the fault healed, since how a job ends without a host is for the campaign `lasting`."""
        if self._undo:
            self._heal()
        self._lab.heal()
        self._tell_members("stop")
        self._watch_until(now_s() - self._begins_s + 180, lambda: all(e["state"] in ENDED for e in self._seen.values()))
        client = Client(self._lab.home, patience_s=120)
        for name, id in self._ids.items():
            status, steps = client.status(id), b"".join(client.logs(id)).split()
            is_in_order = steps == [b"%d" % (number + 1) for number in range(len(steps))]
            story = [(line.at, line.text) for line in client.story(id)]
            facts = {"state": status.state, "reason": status.reason, "story": story}
            self._recorder.add("ended", job=name, printed_steps=len(steps) if is_in_order else None, **facts)


class _SwitchInUse(DiskSwitch):
    """That of a daemon which the lab has started. The lab itself has no fault for reads that hang."""

    def __init__(self, switch):
        self.switch = switch


def _hang_reads(lab, site_name, daemon):
    switch = _SwitchInUse(lab.files.lab / "disk-faults" / daemon)
    switch.fail_reads(lab.files.disk(site_name, daemon), hang=True)
    return lambda: switch.fail_reads(None)


def _lose_route(lab, site_name, daemon):
    """From a store's host to its site's gateways."""
    on_host = lab.prefix(site_name, daemon)
    gateways = [lab.address(site_name, f"gateway-{site_name}-{index}") for index in range(_GATEWAYS)]

    def change(verb):
        for address in gateways:
            subprocess.run([*on_host, "ip", "route", verb, "blackhole", address], check=True)

    change("add")
    return lambda: change("del")
