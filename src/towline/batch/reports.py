"""What `scontrol`, `squeue`, `sacct` and `qstat` print in a job. They know of that job, and of those it has submitted.

Each raises Refusal for what it cannot answer truly.
"""

import itertools
import os
from collections.abc import Mapping, Sequence

from towline.batch.arrays import MAX_MEMBERS
from towline.batch.tables import (
    UNKNOWN_STEP,
    Row,
    sacct_options,
    sacct_table,
    squeue_options,
    squeue_table,
    states_in,
    value_of,
)
from towline.batch.tables import read_options as read_options
from towline.batch.variables import file_name
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_calls import SrunStep
from towline.protocol.queue_ids import QueueId, parse_id, split_ids
from towline.protocol.queue_job import QueueJob
from towline.protocol.queue_nodes import host_list, hosts_in, nodes_of
from towline.protocol.steps import spans_of

_OF_QSTAT = {"Job_Name": "JobName", "Job_Owner": "UserId", "resources_used.walltime": "RunTime", "queue": "Partition"}
_OF_QSTAT |= {"Error_Path": "StdErr", "Output_Path": "StdOut", "Resource_List.walltime": "TimeLimit"}
_OF_QSTAT |= {"Resource_List.ncpus": "NumCPUs", "Resource_List.mpiprocs": "NumTasks"}
_OF_QSTAT |= {"Resource_List.nodect": "NumNodes"}
_LINES = (
    *("UserId Account QOS", "JobState Reason", "Restarts BatchFlag ExitCode", "RunTime TimeLimit"),
    *("StartTime EndTime", "Partition", "NodeList", "BatchHost", "NumNodes NumCPUs NumTasks CPUs/Task", "Command"),
    *("WorkDir", "StdErr", "StdOut"),
)


def row_of(spec: JobSpec, job: str, user: str, ran_s: float | None, now_at: float) -> Row:
    """`ran_s` is None for a job that waits. A date that is known is a Unix time, for the caller to format."""
    queue, nodes, runs = spec.queue or QueueJob(queue="slurm"), nodes_of(spec), ran_s is not None
    began_at, labels = now_at - (ran_s or 0), queue.variables
    directory = queue.directory or spec.input_path

    def date(at: float) -> str:
        return str(int(at)) if runs else "N/A"

    def path(pattern: str) -> str:
        name = file_name(pattern, spec, queue, job, user) or "/dev/null"
        return name if name.startswith("/") else f"{directory}/{name}"

    row = {
        "JobId": job if spec.member is None else f"{queue.array_id or job}_{spec.member}",
        "JobIdRaw": job,
        "ArrayJobId": queue.array_id or job,
        "ArrayTaskId": "N/A" if spec.member is None else spec.member,
        "SubmitTime": "Unknown",
        "JobName": spec.name,
        "UserId": user,
        "Account": labels.get("SLURM_JOB_ACCOUNT", "(null)"),
        "QOS": labels.get("SLURM_JOB_QOS", "(null)"),
        "Partition": labels.get("SLURM_JOB_PARTITION") or labels.get("PBS_QUEUE", "towline"),
        "JobState": "RUNNING" if runs else "PENDING",
        "StateCompact": "R" if runs else "PD",
        "Reason": "None" if runs else "Dependency",
        "ReasonList": host_list(nodes) if runs else "(Dependency)",
        "NodeList": host_list(nodes) * runs,
        "BatchHost": nodes[0].name * runs,
        "Restarts": 0,
        "BatchFlag": 1,
        "ExitCode": "0:0",
        "RunTime": int(ran_s or 0),
        "TimeLimit": int(spec.time_s) if spec.time_s else "UNLIMITED",
        "TimeLeft": int(max(0, spec.time_s - (ran_s or 0))) if spec.time_s else "UNLIMITED",
        "StartTime": date(began_at),
        "EndTime": date(began_at + spec.time_s) if spec.time_s else "Unknown",
        "NumNodes": len(nodes),
        "NumCPUs": sum(node.cores for node in nodes),
        "NumTasks": int(queue.implied.get("SLURM_NTASKS", len(nodes))) if queue.node_size == "whole" else spec.ranks,
        "CPUs/Task": nodes[0].cores_per_slot,
        "Command": queue.command or spec.programs[0].argv[0],
        "WorkDir": directory,
        "StdErr": path(queue.error),
        "StdOut": path(queue.output),
    }
    return {name: str(value) for name, value in row.items()}


def steps_row(job: Row, number: int, step: SrunStep, ran_s: float) -> Row:
    state = "RUNNING" if step.status is None else "FAILED" if step.status else "COMPLETED"
    was_cancelled = step.is_cancelled and state == "FAILED"
    return {
        **{name: job[name] for name in ("ArrayJobId", "ArrayTaskId", "Account")},
        **{name: f"{job[name]}.{number}" for name in ("JobId", "JobIdRaw")},
        "Step": str(number),
        "JobName": os.fsdecode(step.name),
        "JobState": "CANCELLED" if was_cancelled else state,
        "ExitCode": "0:9" if was_cancelled else f"{step.status or 0}:0",
        "NumTasks": str(step.ranks),
        "RunTime": str(int((ran_s if step.ended_s is None else step.ended_s) - step.began_s)),
    }


def _named(rows: Sequence[Row], ids: Sequence[str]) -> list[Row]:
    def is_named(id: QueueId, row: Row) -> bool:
        """An array that the job has submitted has one row, which stands for each of its members."""
        job, member = row["JobIdRaw"].partition(".")[0], row["ArrayTaskId"]
        return id.job == job or (member.isdecimal() and id.names(job, row["ArrayJobId"], int(member)))

    shown = []
    for word in filter(None, ids):
        if not (named := [row for row in rows if is_named(parse_id(word), row)]):
            raise Refusal(f"a job can ask only about itself and the jobs that it has submitted, and not about {word}")
        shown += named
    return shown or list(rows)


def scontrol(words: Sequence[str], env: Mapping[str, str], rows: Sequence[Row]) -> tuple[str, Sequence[Row]]:
    """This and the others return the text, and the jobs that it shows."""
    options, operands = read_options(words, "", "-d --details,-o --oneliner,-a --all,-Q --quiet")
    command, _, rest = " ".join(operands).replace("=", " ").partition(" ")
    what, _, rest = rest.partition(" ")
    try:
        if command == "show" and what.lower() in ("hostname", "hostnames"):
            return "".join(f"{host}\n" for host in hosts_in(rest or env.get("SLURM_JOB_NODELIST", ""))), []
        if command == "show" and what.lower() in ("hostlist", "hostlistsorted") and "/" not in rest:
            return _folded(hosts_in(rest), sorts=what.lower() != "hostlist") + "\n", []
    except ValueError as error:
        raise Refusal(str(error)) from None
    if command == "show" and what.lower() == "config":
        return f"ClusterName             = towline\nMaxArraySize            = {MAX_MEMBERS + 1}\n", []
    if command != "show" or what.lower() not in ("job", "jobs", "jobid"):
        raise Refusal("Towline's scontrol can only show hostnames, a hostlist, the job and the config")
    shown, between = _named(rows, [rest]), " " if "--oneliner" in options else "\n   "
    return "".join(between.join(_lines_of(row)) + "\n" for row in shown), shown


def _lines_of(row: Row) -> list[str]:
    row = row | {"JobId": row["JobIdRaw"]}
    first = f"JobId {'ArrayJobId ArrayTaskId' * row['ArrayTaskId'].isdecimal()} JobName"
    return [" ".join(f"{name}={value_of(row, name)}" for name in each.split()) for each in (first, *_LINES)]


def _folded(hosts: list[str], *, sorts: bool) -> str:
    parts = [(stem := host.rstrip("0123456789"), host[len(stem) :]) for host in hosts]
    parts.sort(key=lambda part: (part[0], int(part[1] or -1)) if sorts else 0)
    entries = []
    for (stem, has_number), run in itertools.groupby(parts, lambda part: (part[0], bool(part[1]))):
        numbers = [number for _, number in run]
        if not has_number or len(numbers) == 1:
            entries += [stem + number for number in numbers]
            continue
        spelt = {int(number): number for number in numbers}
        spans = ("-".join(dict.fromkeys((spelt[start], spelt[end - 1]))) for start, end in spans_of(map(int, numbers)))
        entries.append(f"{stem}[{','.join(spans)}]")
    return ",".join(entries)


def squeue(words: Sequence[str], env: Mapping[str, str], rows: Sequence[Row]) -> tuple[str, Sequence[Row]]:
    options, _ = squeue_options(words, env)
    states, names = states_in(options.get("--states", "all")), options.get("--name", "").lower().split(",")
    shown = [row for row in _named(rows, split_ids(options.get("--jobs", ""))) if row["JobState"] in states]
    shown = [row for row in shown if "--name" not in options or row["JobName"].lower() in names]
    return squeue_table(options, shown), shown


def sacct(words: Sequence[str], env: Mapping[str, str], rows: Sequence[Row]) -> tuple[str, Sequence[Row]]:
    options, _ = sacct_options(words, env)
    states, names = states_in(options.get("--state", "all")), options.get("--name", "").split(",")
    shown = [row for word in split_ids(options.get("--jobs", "")) or [""] for row in _with_steps(rows, word)]
    shown = [row for row in shown if row["JobState"] in states and not ("Step" in row and "--allocations" in options)]
    shown = [row for row in shown if "--name" not in options or (rows[0] if "Step" in row else row)["JobName"] in names]
    return sacct_table(options, shown), shown


def _with_steps(rows: Sequence[Row], word: str) -> list[Row]:
    """The job's own row stands for its batch step."""
    named, step = _named(rows, [word]), parse_id(word).step
    if not step.isdecimal():
        return [row for row in named if not (step and "Step" in row)]
    if not (found := [row for row in named if row.get("Step") == step]):
        return [named[0] | {UNKNOWN_STEP: word}]
    return found


def sstat(words: Sequence[str], env: Mapping[str, str], rows: Sequence[Row]) -> tuple[str, Sequence[Row]]:
    options, _ = sacct_options(words, env)
    shown = _named(rows, split_ids(options.get("--jobs", "")))
    return sacct_table(options, shown), shown


def qstat(words: Sequence[str], env: Mapping[str, str], rows: Sequence[Row]) -> tuple[str, Sequence[Row]]:
    options, ids = read_options(words, "-u", "-f,-a,-n,-w,-x,-t,-1")
    shown, lines = _named(rows, ids), [] if "-f" in options else ["Job id Name User Time S Queue", "-" * 29]
    for row in shown:
        state = row["StateCompact"].replace("PD", "Q")
        if "-f" in options:
            lines += [f"Job Id: {row['JobIdRaw']}", f"    job_state = {state}"]
            lines += [f"    {name} = {value_of(row, field, 'hours')}" for name, field in _OF_QSTAT.items()]
        else:
            used = value_of(row, "RunTime", "hours")
            lines.append(f"{row['JobIdRaw']} {row['JobName']} {row['UserId']} {used} {state} {row['Partition']}")
    return "".join(f"{line}\n" for line in lines), shown


REPORTS = {"scontrol": scontrol, "squeue": squeue, "sacct": sacct, "sstat": sstat, "qstat": qstat}
