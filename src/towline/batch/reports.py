"""What `scontrol`, `squeue`, `sacct` and `qstat` print in a job. They know of that job, and of those it has submitted.

Each raises Refusal for what it cannot answer truly.
"""

import itertools
import re
import time
from collections.abc import Mapping, Sequence
from typing import Literal

from towline.batch.request import Option, Request, switch, table, take_options
from towline.batch.variables import file_name
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_job import QueueJob
from towline.protocol.queue_nodes import host_list, hosts_in, nodes_of
from towline.protocol.steps import spans_of

Row = dict[str, str]  # one job, by the names that `scontrol show job` uses

_OTHER_NAMES = {
    "JobId": "i A F jobidraw jobarrayid",
    "JobName": "j name",
    "UserId": "u user username",
    "Account": "a",
    "QOS": "q",
    "JobState": "T state",
    "StateCompact": "t",
    "Reason": "r",
    "ReasonList": "R",
    "RunTime": "M timeused elapsed",
    "TimeLimit": "l",
    "TimeLeft": "L",
    "StartTime": "S start",
    "EndTime": "e end",
    "Partition": "P",
    "NodeList": "N",
    "BatchHost": "B",
    "NumNodes": "D nnodes allocnodes",
    "NumCPUs": "C ncpus alloccpus",
    "NumTasks": "ntasks",
    "Command": "o",
    "WorkDir": "Z",
}
_FIELDS = {other: name for name, others in _OTHER_NAMES.items() for other in others.split()}
_OF_QSTAT = {"Job_Name": "JobName", "Job_Owner": "UserId", "resources_used.walltime": "RunTime", "queue": "Partition"}
_OF_QSTAT |= {"Error_Path": "StdErr", "Output_Path": "StdOut", "Resource_List.walltime": "TimeLimit"}
_OF_QSTAT |= {"Resource_List.ncpus": "NumCPUs", "Resource_List.mpiprocs": "NumTasks"}
_OF_QSTAT |= {"Resource_List.nodect": "NumNodes"}
_LINES = (
    *("JobId JobName", "UserId Account QOS", "JobState Reason", "Restarts BatchFlag ExitCode", "RunTime TimeLimit"),
    *("StartTime EndTime", "Partition", "NodeList", "BatchHost", "NumNodes NumCPUs NumTasks CPUs/Task", "Command"),
    *("WorkDir", "StdErr", "StdOut"),
)
_DURATIONS = ("RunTime", "TimeLimit", "TimeLeft")  # in a row, these are seconds


def row_of(spec: JobSpec, job: str, user: str, ran_s: float | None, now_at: float) -> Row:
    """`ran_s` is None for a job that waits."""
    queue, nodes, runs = spec.queue or QueueJob(queue="slurm"), nodes_of(spec), ran_s is not None
    began_at, labels = now_at - (ran_s or 0), queue.variables
    directory = queue.directory or spec.input_path

    def date(at: float) -> str:
        return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(at)) if runs else "N/A"

    def path(pattern: str) -> str:
        name = file_name(pattern, spec, queue, job, user) or "/dev/null"
        return name if name.startswith("/") else f"{directory}/{name}"

    row = {
        "JobId": job,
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
        "NumTasks": spec.ranks,
        "CPUs/Task": nodes[0].cores_per_slot,
        "Command": queue.command or spec.programs[0].argv[0],
        "WorkDir": directory,
        "StdErr": path(queue.error),
        "StdOut": path(queue.output),
    }
    return {name: str(value) for name, value in row.items()}


def _value(row: Row, field: str, style: Literal["long", "short", "hours"] = "long") -> str | None:
    name = _FIELDS.get(field if len(field) == 1 else field.lower())
    name = name or next((each for each in row if each.lower() == field.lower()), None)
    if name not in _DURATIONS or not row[name].isdecimal():
        return row[name] if name else None
    hours, seconds = divmod(int(row[name]), 3600)
    rest = f"{seconds // 60:02}:{seconds % 60:02}"
    if hours >= 24 and style != "hours":
        return f"{hours // 24}-{hours % 24:02}:{rest}"
    return f"{hours:02}:{rest}" if style != "short" else f"{hours}:{rest}" if hours else rest.removeprefix("0")


def read_options(words: Sequence[str], with_values: str, plain: str = "") -> tuple[dict[str, str], list[str]]:
    """The options by their last names, and the operands. Commas divide the options, and spaces the names of each."""
    options: dict[str, Option] = {names: switch(names.split()[-1]) for names in plain.split(",") if names}
    options |= {names: switch(names.split()[-1], "needed") for names in with_values.split(",") if names}
    request, rest, operands = Request("slurm"), list(words), list[str]()
    try:
        while rest:
            take_options(request, table(options), rest)
            operands, rest = operands + rest[:1], rest[1:]
    except ValueError as error:
        raise Refusal(f"it has {error}") from None
    return request.switches, operands


def _named(rows: Sequence[Row], ids: Sequence[str]) -> list[Row]:
    by_id = {row["JobId"]: row for row in rows}
    wanted = [re.split(r"[._\[]", each)[0] for each in ids if each]
    if others := [each for each in wanted if each not in by_id]:
        raise Refusal(f"a job can ask only about itself and the jobs that it has submitted, and not about {others[0]}")
    return [by_id[each] for each in wanted] or list(rows)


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
    if command != "show" or what.lower() not in ("job", "jobs", "jobid"):
        raise Refusal("Towline's scontrol can only show hostnames, a hostlist and the job")
    shown, between = _named(rows, [rest]), " " if "--oneliner" in options else "\n   "
    lines = ([" ".join(f"{name}={_value(row, name)}" for name in each.split()) for each in _LINES] for row in shown)
    return "".join(between.join(each) + "\n" for each in lines), shown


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
    options, _ = read_options(
        words,
        "-j --jobs,-o --format,-O --Format,-u --user,-n --name,-t --states,-p --partition,-A --account,-S --sort",
        "-h --noheader,--me,-a --all,-l --long,-r --array,--start",
    )
    shown = _named(rows, options.get("--jobs", "").split(","))
    for option, names in (("--name", ["JobName"]), ("--states", ["JobState", "StateCompact"])):
        if (wanted := options.get(option, "all").lower()) != "all":
            shown = [row for row in shown if any(row[name].lower() in wanted.split(",") for name in names)]
    layout = options.get("--format", "%.18i %.9P %.8j %.8u %.2t %.10M %.6D %R")
    if "--Format" in options:
        columns = (each.partition(":") for each in options["--Format"].split(","))
        layout = "".join(f"%{width if colon else 20}{{{name}}}" for name, colon, width in columns)

    def line(row: Row | None) -> str:
        def cell(found: re.Match[str]) -> str:
            if (value := _value(row or rows[0], field := found[3].strip("{}"), "short")) is None:
                raise Refusal(f"Towline's squeue does not know the field {field}")
            value, width = value if row else _FIELDS.get(field, field).upper(), int(found[2] or 0)
            return (str.rjust if found[1] else str.ljust)(value[: width or None], width)

        return re.sub(r"%(\.?)([0-9]{0,4})(\{\w+\}|[a-zA-Z])", cell, layout) + "\n"

    return line(None) * ("--noheader" not in options) + "".join(map(line, shown)), shown


def sacct(words: Sequence[str], env: Mapping[str, str], rows: Sequence[Row]) -> tuple[str, Sequence[Row]]:
    """As under Slurm, a running job's line has no figures of use, such as MaxRSS."""
    options, _ = read_options(
        words,
        "-j --jobs,-o --fields --format,--units,-u --user",
        "-n --noheader,-X --allocations,-p --parsable,-P --parsable2,-a --allsteps,-l --long,-b --brief",
    )
    shown = _named(rows, options.get("--jobs", "").split(","))
    layout = options.get("--format", "JobID,JobName,Partition,Account,AllocCPUS,State,ExitCode")
    fields = [each.partition("%")[0] for each in layout.split(",")]
    is_parsable = not options.keys().isdisjoint(("--parsable", "--parsable2"))
    heading = [fields, ["-" * 10] * len(fields)][: 0 if "--noheader" in options else 1 if is_parsable else 2]
    lines = [*heading, *([_value(row, field) or "" for field in fields] for row in shown)]
    if is_parsable:
        return "".join("|".join(cells) + "|" * ("--parsable" in options) + "\n" for cells in lines), shown
    return "".join("".join(f"{cell:>10} " for cell in cells) + "\n" for cells in lines), shown


def qstat(words: Sequence[str], env: Mapping[str, str], rows: Sequence[Row]) -> tuple[str, Sequence[Row]]:
    options, ids = read_options(words, "-u", "-f,-a,-n,-w,-x,-t,-1")
    shown, lines = _named(rows, ids), [] if "-f" in options else ["Job id Name User Time S Queue", "-" * 29]
    for row in shown:
        state = row["StateCompact"].replace("PD", "Q")
        if "-f" in options:
            lines += [f"Job Id: {row['JobId']}", f"    job_state = {state}"]
            lines += [f"    {name} = {_value(row, field, 'hours')}" for name, field in _OF_QSTAT.items()]
        else:
            used = _value(row, "RunTime", "hours")
            lines.append(f"{row['JobId']} {row['JobName']} {row['UserId']} {used} {state} {row['Partition']}")
    return "".join(f"{line}\n" for line in lines), shown


REPORTS = {"scontrol": scontrol, "squeue": squeue, "sacct": sacct, "sstat": sacct, "qstat": qstat}
