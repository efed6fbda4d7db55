"""Slurm's commands on the submitter's host. Each returns what it prints and its exit status, or raises Refusal."""

import datetime
import getpass
import math
import os
import re
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence

from towline.batch import reports, tables
from towline.batch.dates import date_text
from towline.batch.request import CannotTake
from towline.batch.slurm import signal_number
from towline.batch.tables import Row
from towline.client.workflows.ledger import UNENDED, Entry
from towline.client.workflows.queue import Queue
from towline.client.workflows.submitting import sbatch_options
from towline.protocol.base import Refusal
from towline.protocol.queue_calls import first_members_id
from towline.protocol.queue_ids import QueueId, parse_id, split_ids

Answer = tuple[str, int]
_UNITS_S = {"": 1, "second": 1, "minute": 60, "hour": 3600, "day": 86400, "week": 7 * 86400}


def sbatch(queue: Queue, words: Sequence[str]) -> Answer:
    switches, entries = sbatch_options(words)[0].switches, queue.submit(words)
    id = entries[0].row["ArrayJobId"]
    text = f"{id}\n" if "parsable" in switches else "" if "quiet" in switches else f"Submitted batch job {id}\n"
    if "wait" not in switches:
        return text, 0
    print(text, end="", flush=True)
    return "", max(each.exit_status or int(each.state != "COMPLETED") for each in queue.wait(entries))


def squeue(queue: Queue, words: Sequence[str]) -> Answer:
    options, operands = tables.squeue_options(words, os.environ)
    options.setdefault("--states", ",".join(UNENDED))
    ids, states = _ids_in([options.get("--jobs", ""), *operands]), tables.states_in(options["--states"])
    entries = queue.poll(_chooser(ids, options), 0.0 if len(ids) == 1 or not states <= set(UNENDED) else None)
    if len(ids) == 1 and not entries:
        _known(queue, ids)
    return tables.squeue_table(options, [row_now(entry) for entry in entries if entry.state in states]), 0


def sacct(queue: Queue, words: Sequence[str]) -> Answer:
    options, operands = tables.sacct_options(words, os.environ)
    if operands:
        raise Refusal(f"Unknown arguments: {operands[0]}")
    ids, states = _ids_in([options.get("--jobs", "")]), tables.states_in(options.get("--state", "all"))
    for id in sorted(id for id in ids if parse_id(id).step.isdecimal()):
        raise Refusal(f"only the job itself can ask about its step {id}. Let its script fail when the step does")
    since_at = _time_of(options.get("--starttime", "today")) if "--starttime" in options or not ids else 0.0
    asked_at, until_at = time.time(), _time_of(options.get("--endtime", "now"))
    if until_at >= int(asked_at):  # every job that exists was submitted by now, whatever a clock said then
        until_at = math.inf
    entries = queue.poll(_chooser(ids, options), since_at)
    rows = [row_now(each) for each in entries if each.state in states and each.submitted_at <= until_at]
    return tables.sacct_table(options, rows), 0


def scancel(queue: Queue, words: Sequence[str]) -> Answer:
    options, operands = tables.read_options(
        words,
        "-n --jobname --name,-u --user,-t --state,-p --partition,-A --account,-s --signal,-M --cluster --clusters",
        "-Q --quiet,-v --verbose,--me,-f --full,-b --batch",
    )
    ids, states = _ids_in(operands), tables.states_in(options.get("--state", "all"))
    if empty := [word for word in operands if not _ids_in([word])]:  # as from an unset variable
        raise Refusal(f"Invalid job id: {empty[0]!r}")
    if not ids and options.keys().isdisjoint(("--name", "--user", "--me", "--state", "--partition", "--account")):
        raise Refusal("No job identification provided")
    if any("." in id for id in ids):
        raise Refusal("Towline can cancel or signal only a whole job, and not one of its steps")
    try:
        number = signal_number(options.get("--signal", "KILL"))
    except CannotTake as error:
        raise Refusal(f"--signal {error}") from None
    is_for_script = "--batch" in options or "--full" in options
    if number != signal.SIGKILL and (is_for_script or number not in (signal.SIGUSR1, signal.SIGUSR2)):
        raise Refusal("Towline passes on only USR1 and USR2, and only to a job's steps. Without --signal it cancels")
    is_wanted = _chooser(ids, options)
    done = set[str]()
    while True:  # a leg may end, and so submit the next, while it is being cancelled
        entries = queue.poll(is_wanted) if "--state" in options else filter(is_wanted, queue.unended())
        chosen = [each for each in entries if each.state in states and not each.has_ended and each.id not in done]
        if chosen:
            queue.cancel(chosen) if number == signal.SIGKILL else queue.signal(chosen, number)
        if not chosen or number != signal.SIGKILL:
            break
        done.update(each.id for each in chosen)
    return "", 0


def scontrol(queue: Queue, words: Sequence[str]) -> Answer:
    """It stands in too, since the centre's would take Towline's ids for its own jobs'."""
    operands = " ".join(word for word in words if not word.startswith("-")).replace("=", " ").lower().split()
    if operands[:1] != ["show"] or operands[1:2] not in (["job"], ["jobs"], ["jobid"]):
        return reports.scontrol(words, os.environ, [])[0], 0
    _known(queue, ids := _ids_in(operands[2:]))
    rows = [row_now(entry) for entry in queue.poll(_chooser(ids, {}), 0.0 if ids else None)]
    flags = [word for word in words if word.startswith("-")]
    return reports.scontrol([*flags, "show", "job"], os.environ, rows)[0] or "No jobs in the system\n", 0


def sinfo(queue: Queue, words: Sequence[str]) -> Answer:
    """Tools ask it for the default partition."""
    options, _ = tables.read_options(words, "-o --format,-M --clusters", "-h --noheader,-a --all")
    columns = {"P": ("PARTITION", "towline*"), "R": ("PARTITION", "towline"), "a": ("AVAIL", "up")}
    columns["l"] = "TIMELIMIT", "infinite"

    def cell(field: str, line: int) -> str:
        if field not in columns:
            raise Refusal(f"Towline's sinfo does not know the field {field}. `towline sites` describes the sites")
        return columns[field][line]

    lines = [1] if "--noheader" in options else [0, 1]
    return tables.laid_out(options.get("--format", "%9P %.5a %.10l"), lines, cell), 0


def sacctmgr(queue: Queue, words: Sequence[str]) -> Answer:
    """Tools ask it and `sshare` which accounts are valid. Towline keeps no list, and takes any."""
    if {"list", "show"}.isdisjoint(words):
        raise Refusal("Towline's sacctmgr can change nothing")
    return "", 0


def sshare(queue: Queue, words: Sequence[str]) -> Answer:
    return "", 0


COMMANDS = {each.__name__: each for each in (sbatch, squeue, sacct, scancel, scontrol, sinfo, sacctmgr, sshare)}


def row_now(entry: Entry) -> Row:
    def date(at: float | None) -> str:
        if not at:
            return "Unknown"
        return date_text(datetime.datetime.fromtimestamp(at).astimezone(), datetime.datetime.now(), os.environ)

    row, reason = dict(entry.row), re.sub(r"[\x00-\x20\x7f-\x9f|]+", " ", entry.reason) or "None"
    ran_s = max(0, int((entry.ended_at or time.time()) - entry.started_at)) if entry.started_at else 0
    if not entry.started_at:
        row["NodeList"] = row["BatchHost"] = ""
    if row["TimeLimit"].isdecimal():
        row["TimeLeft"] = str(max(0, int(row["TimeLimit"]) - ran_s))
    return row | {
        # Snakemake looks for `7_2` there, and would take the first member's state for that of any that it misses.
        "JobIdRaw": entry.id if row["ArrayTaskId"].isdecimal() and not entry.is_of_tool else row["JobId"],
        "JobState": entry.state,
        "StateCompact": tables.COMPACT_STATES[entry.state],
        "Reason": reason,
        "ReasonList": f"({reason})" if entry.state in ("PENDING", "FAILED") else row["NodeList"],
        "ExitCode": f"{entry.exit_status}:0",
        "RunTime": str(ran_s),
        "SubmitTime": date(entry.submitted_at),
        "StartTime": date(entry.started_at),
        "EndTime": date(entry.ended_at),
    }


def _ids_in(words: Sequence[str]) -> set[str]:
    ids = {id for word in words for id in split_ids(word)}
    for id in sorted(ids):
        if not parse_id(id).job.isdecimal():
            raise Refusal(f"Invalid job id: {id}")
    return ids


def _known(queue: Queue, ids: set[str]) -> None:
    if ids and not any(map(_chooser(ids, {}), queue.ledger.entries(0.0))):
        raise Refusal("Invalid job id specified")


def _chooser(ids: set[str], options: Mapping[str, str]) -> Callable[[Entry], bool]:
    """An array's id stands for all its members."""
    fields = {"--name": "JobName", "--partition": "Partition", "--account": "Account"}
    allowed = {field: set(options[option].split(",")) for option, field in fields.items() if option in options}
    for option, unnamed in (("--partition", "towline"), ("--account", "(null)")):
        if tables.STANDING + option in options:  # at the centre, a job that names none would have got the user's usual
            allowed[fields[option]].add(unnamed)
    is_mine = "--user" not in options or {getpass.getuser(), str(os.getuid())} & set(options["--user"].split(","))

    by_job = defaultdict[str, list[QueueId]](list)
    for id in map(parse_id, ids):
        if not id.step:  # to cancel a step must not cancel its job
            by_job[id.job].append(id)

    def own(row: Row, field: str) -> list[str]:
        return row[field].split(",") if field == "Partition" else [row[field]]

    def is_wanted(entry: Entry) -> bool:
        array, task = entry.row["ArrayJobId"], entry.row["ArrayTaskId"]
        words, member = (entry.id, array, first_members_id(entry.id)), int(task) if task.isdecimal() else None
        is_named = not ids or any(id.names(entry.id, array, member) for word in words for id in by_job.get(word, ()))
        is_allowed = all(values.intersection(own(entry.row, field)) for field, values in allowed.items())
        return bool(is_mine) and is_named and is_allowed

    return is_wanted


def _time_of(text: str) -> float:
    if found := re.fullmatch(r"now(?:([+-][0-9]{1,9})(|second|minute|hour|day|week)s?)?", text.lower()):
        return time.time() + int(found[1] or 0) * _UNITS_S[found[2] or ""]
    clock = {"today": "00:00", "midnight": "00:00", "noon": "12:00"}.get(text.lower(), text)
    try:
        today = f"{datetime.date.today()}T" * (clock[2:3] == ":")
        return datetime.datetime.fromisoformat(today + clock).timestamp()
    except (ValueError, OverflowError):
        raise Refusal(f"Invalid time specification: {text}. Write such as 2027-01-31T12:00 or now-2days") from None
