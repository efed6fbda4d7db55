"""Runs seeds of the campaign `one-fault`, and turns their records into what the rules judge."""

import itertools
import math
import shutil

from tests.promises import one_fault
from tests.promises.one_fault_draw import Fault, draw
from tests.promises.one_fault_rules import Life, Member, Pilot, Run, verdict
from tests.promises.record import Record


def run_seed(directory, seed, is_calm=False):
    storm, fault = draw(seed)

    def play(fault):
        return _play(directory / f"seed-{seed}{'' if fault else '-calm'}", storm, fault)

    return verdict(play, None if is_calm else fault)


def _play(directory, storm, fault):
    try:
        one_fault.play(directory, storm, fault)
    finally:
        for bulky in ("sites", "lab"):
            shutil.rmtree(directory / "lab" / bulky, ignore_errors=True)
    record = Record(directory)
    run = read_run(record, storm)
    (directory / "timeline.txt").write_text(_timeline(record, run))
    return run


def read_run(record, storm):
    zero_s = record.all("storm began")[0].at_s
    kinds = {one_fault.BYSTANDER: "bystander"} | {f"m{number}": kind for number, kind in enumerate(storm.members)}
    struck = next(iter(record.all("struck")), None)
    return Run(
        storm=storm,
        fault=struck and Fault(**struck.fault),
        struck_pilot=struck and struck.pilot,
        members=[_member(record, name, kind, zero_s) for name, kind in kinds.items()],
        pilots=_fresh_pilots(record, zero_s),
        until_s=record.all("storm ended")[0].at_s - zero_s,
        step_s=one_fault.STEP_S,
    )


def _member(record, name, kind, zero_s):
    member = Member(name, kind, [])
    for process in record.notes(name).processes.values():
        if steps := [note for note in process.notes if note.kind == "p"]:
            starts = [each for each in record.lab_events if each.event == "started" and each.at_s < process.born_s]
            pilot = [each.pilot for each in starts if process.host in each.machines][-1]
            member.lives.append(Life(pilot, steps[0].peer, [note.at_s - zero_s for note in steps]))
    for seen, then in itertools.pairwise(record.all("status", name)):
        if then.checkpoints > seen.checkpoints:
            member.counted_at_s.append(then.at_s - zero_s)
        if seen.state == "queued":
            member.note_queued(seen.at_s - zero_s, then.at_s - zero_s)
    [end], last = record.all("ended", name), member.lives[-1]
    if end.state != "completed":
        member.wrong_end = f"it is {end.state}: {end.reason}"
    elif end.printed_steps != last.first_step + len(last.steps_at_s) - 1:
        member.wrong_end = "its output does not have each step once"
    return member


def _fresh_pilots(record, zero_s):
    pilots = {}
    for event in record.lab_events:
        if event.event == "started" and event.at_s > zero_s:
            pilots[event.pilot] = Pilot(event.pilot, event.at_s - zero_s)
        elif event.event == "ended" and (pilot := pilots.get(event.pilot)) and pilot.ended_s == math.inf:
            pilot.ended_s, pilot.was_released = event.at_s - zero_s, event.ending in ("cancelled", "exited")
    return list(pilots.values())


def _timeline(record, run):
    """The members' steps beside what Towline said of them, for diagnosis."""
    [opened], zero_s = record.all("opened"), record.all("storm began")[0].at_s
    lines = [(run.fault.after_s, f"FAULT {run.fault}")] if run.fault else []
    for member in run.members:
        name = member.name
        for life in member.lives:
            lines.append((life.steps_at_s[0], f"{name} RUNS from step {life.first_step} on {life.pilot}"))
            lines.append((life.steps_at_s[-1], f"{name} LAST STEP {life.first_step + len(life.steps_at_s) - 1}"))
        story = record.all("ended", name)[0].story
        lines += [(unix_s - opened.unix_s + opened.at_s - zero_s, f"{name} {text}") for unix_s, text in story]
        lines += [(e.at_s - zero_s, f"{name} is {e.state}: {e.reason}") for e in record.all("status", name) if e.reason]
    return f"{run.storm}\n" + "".join(f"{at_s:7.1f} {text}\n" for at_s, text in sorted(lines))
