"""The options and tables of `squeue` and `sacct`, for the stand-ins in a job and on the submitter's host."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Literal, TypeVar

from towline.batch.request import Option, Request, switch, table, take_options
from towline.protocol.base import Refusal

T = TypeVar("T")
Row = dict[str, str]  # one job, by the names that `scontrol show job` uses
UNKNOWN_STEP = "unknown step"  # in a job's row that stands for a step of which there is no record
# Among the options of `squeue`, before the name of one that only a variable gives.
STANDING = "standing "

_OTHER_NAMES = {
    "JobId": "i jobarrayid",
    "JobIdRaw": "A",
    "ArrayJobId": "F",
    "ArrayTaskId": "K",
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
    "SubmitTime": "V submit",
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
    "ExitCode": "exit_code",
    **dict.fromkeys(("StdOut", "StdErr", "Restarts", "BatchFlag", "DerivedExitCode"), ""),
}
_FIELDS = {other: name for name, others in _OTHER_NAMES.items() for other in (name.lower(), *others.split())}
_DURATIONS = ("RunTime", "TimeLimit", "TimeLeft")  # in a row, these are seconds

COMPACT_STATES = {"PENDING": "PD", "RUNNING": "R", "COMPLETING": "CG", "COMPLETED": "CD", "FAILED": "F"}
COMPACT_STATES |= {"CANCELLED": "CA"}
# No job of Towline's is ever in one of these.
_OTHER_STATES = re.compile(
    "BF|BOOT_FAIL|CF|CONFIGURING|DL|DEADLINE|NF|NODE_FAIL|OOM|OUT_OF_MEMORY|PR|PREEMPTED|R[DFHQSV]|RESV_DEL_HOLD"
    "|REQUEUE(D|_FED|_HOLD)|RESIZING|REVOKED|S[EIOT]?|SIGNALING|SPECIAL_EXIT|STAGE_OUT|STOPPED|SUSPENDED|TO|TIMEOUT"
)
_SQUEUE_HEADINGS = {"JobName": "NAME", "UserId": "USER", "JobState": "STATE", "StateCompact": "ST", "RunTime": "TIME"}
_SQUEUE_HEADINGS |= {"ReasonList": "NODELIST(REASON)", "NumNodes": "NODES", "NumCPUs": "CPUS", "NumTasks": "TASKS"}
_SQUEUE_HEADINGS |= {name: name.upper() for name in ("JobId", "NodeList", "StdOut", "StdErr")}
_SQUEUE_HEADINGS |= {"BatchHost": "EXEC_HOST", "JobIdRaw": "JOBID"}
_SQUEUE_FILTERS = {"--states": "SQUEUE_STATES", "--name": "SQUEUE_NAMES", "--user": "SQUEUE_USERS"}
_SQUEUE_FILTERS |= {"--partition": "SQUEUE_PARTITION", "--account": "SQUEUE_ACCOUNT"}
_SQUEUE_LAYOUTS = {"--format": "SQUEUE_FORMAT", "--Format": "SQUEUE_FORMAT2"}
# Among the options if the call chose no layout. One from a centre's profile may have fields that mean nothing here.
_STANDING_LAYOUT = "standing layout"
# sacct's headings, with their widths. A negative one aligns to the left.
_SACCT_WIDTHS = {"JobID": -12, "JobIDRaw": -12, "User": 9, "ExitCode": 8, "NNodes": 8, "NTasks": 8, "NodeList": 15}
_SACCT_WIDTHS |= {"Submit": 19, "Start": 19, "End": 19, "WorkDir": 20, "Reason": 22, "DerivedExitCode": 15}
_SACCT_WIDTHS |= dict.fromkeys(("JobName", "Partition", "Account", "AllocCPUS", "NCPUS", "State", "QOS"), 10)
_SACCT_WIDTHS |= dict.fromkeys(("Elapsed", "ElapsedRaw", "Timelimit"), 10)
_SACCT_HEADINGS = {heading.lower(): heading for heading in _SACCT_WIDTHS}


def _name_of(field: str) -> str | None:
    return _FIELDS.get(field if len(field) == 1 else field.lower())


def value_of(row: Row, field: str, style: Literal["long", "short", "hours"] = "long") -> str:
    """Empty for a field that the row lacks."""
    name = _name_of(field) or field
    if name not in _DURATIONS or not row.get(name, "").isdecimal():
        return row.get(name, "")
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


def states_in(text: str) -> set[str]:
    """The long names of the states in a list such as `pd,RUNNING`."""
    words = set(text.upper().split(","))
    for word in sorted(words - {"ALL", *COMPACT_STATES, *COMPACT_STATES.values()}):
        if not _OTHER_STATES.fullmatch(word):
            raise Refusal(f"{word} is no state of a job")
    return {state for state, compact in COMPACT_STATES.items() if not words.isdisjoint(("ALL", state, compact))}


def laid_out(layout: str, lines: Iterable[T], cell: Callable[[str, T], str]) -> str:
    """Fills in a format such as `%.18i %j` once for each line. A long field's name stands in braces."""

    def filled(line: T) -> str:
        def padded(found: re.Match[str]) -> str:
            value, width = cell(found[3].strip("{}"), line), int(found[2] or 0)
            return (str.rjust if found[1] == "." else str.ljust)(value[: width or None], width)

        return re.sub(r"%([.-]?)([0-9]{0,4})(\{\w+\}|[a-zA-Z])", padded, layout) + "\n"

    return "".join(map(filled, lines))


def squeue_options(words: Sequence[str], env: Mapping[str, str]) -> tuple[dict[str, str], list[str]]:
    """With the defaults that the caller's variables give."""
    options, operands = read_options(
        words,
        "-j --jobs,-o --format,-O --Format,-u --users --user,-n --name,-t --states,-p --partition,-A --account"
        ",-S --sort,-M --clusters",
        "-h --noheader,--me,-a --all,-l --long,-r --array,--start,--noconvert,--local",
    )
    has_layout = not options.keys().isdisjoint(("--format", "--Format", "--long", "--start"))
    variables = _SQUEUE_FILTERS if has_layout else _SQUEUE_FILTERS | _SQUEUE_LAYOUTS
    defaults = {option: env[name] for option, name in variables.items() if env.get(name)}
    defaults |= {STANDING + option: "" for option in defaults.keys() - options.keys()}
    return defaults | options | ({} if has_layout else {_STANDING_LAYOUT: ""}), operands


def squeue_table(options: Mapping[str, str], rows: Sequence[Row]) -> str:
    usual = "%.8T %.10M %.9l" if "--long" in options else "%.2t %.10M"
    layout = options.get("--format", f"%.18i %.9P %.8j %.8u {usual} %.6D %R")
    if layout == "%all":
        layout = "|".join(f"%{field}" for field in sorted(_FIELDS, key=str.swapcase) if len(field) == 1)
    if "--Format" in options:
        column = r"(\w+)(?::(\.?[0-9]*)([^,]*))?,?"
        layout = re.sub(
            column, lambda at: f"%{20 if at[2] is None else at[2]}{{{at[1]}}}{at[3] or ''}", options["--Format"]
        )

    def cell(field: str, row: Row | None) -> str:
        if not (name := _name_of(field)):
            if _STANDING_LAYOUT in options:
                return "N/A"
            raise Refusal(f"Towline's squeue does not know the field {field}")
        if row:
            return value_of(row, "JobIdRaw" if field.lower() == "jobid" else field, "short")
        return _SQUEUE_HEADINGS.get(name) or re.sub("(?<=[a-z])(?=[A-Z])", "_", name).upper()

    heading = laid_out(layout, [None], cell)
    return heading * ("--noheader" not in options) + laid_out(layout, rows, cell)


def sacct_options(words: Sequence[str], env: Mapping[str, str]) -> tuple[dict[str, str], list[str]]:
    options, operands = read_options(
        words,
        "-j --jobs,-o --fields --format,--units,-u --uid --user,--name,-s --state,-S --starttime,-E --endtime"
        ",-M --cluster --clusters,--delimiter,-r --partition,-A --accounts --account",
        "-n --noheader,-X --allocations,-p --parsable,-P --parsable2,-a --allusers --allsteps,-l --long,-b --brief"
        ",-L --allclusters,-D --duplicates,--noconvert",
    )
    if env.get("SACCT_FORMAT") and options.keys().isdisjoint(("--format", "--brief", "--long")):
        options["--format"] = env["SACCT_FORMAT"]
    return options, operands


def sacct_table(options: Mapping[str, str], rows: Sequence[Row]) -> str:
    """It has no figures of use, such as MaxRSS."""
    usual = (
        "JobID,State,ExitCode" if "--brief" in options else "JobID,JobName,Partition,Account,AllocCPUS,State,ExitCode"
    )
    columns = re.findall(r"(\w+)(?:%(-?[0-9]{1,4}))?", options.get("--format", usual))
    headings = [_SACCT_HEADINGS.get(field.lower(), field) for field, _ in columns]
    widths = [
        int(width or 0) or _SACCT_WIDTHS.get(name, 10) for name, (_, width) in zip(headings, columns, strict=True)
    ]

    def cell(row: Row, heading: str) -> str:
        if UNKNOWN_STEP in row and heading in ("State", "ExitCode"):
            raise Refusal(
                f"how step {row[UNKNOWN_STEP]} ended is not known, since Towline lists only the latest steps of srun."
                " Take the launcher's own status, as with `wait $!`"
            )
        value = row["RunTime"] if heading == "ElapsedRaw" else value_of(row, heading)
        return "" if value == "(null)" else value

    def padded(text: str, width: int) -> str:
        text = text if len(text) <= abs(width) else text[: abs(width) - 1] + "+"
        return (text.rjust(width) if width > 0 else text.ljust(-width)) + " "

    is_parsable = not options.keys().isdisjoint(("--parsable", "--parsable2"))
    top = [headings, ["-" * abs(width) for width in widths]][: 0 if "--noheader" in options else 2 - is_parsable]
    lines = [*top, *([cell(row, heading) for heading in headings] for row in rows)]
    if is_parsable:
        mark = options.get("--delimiter", "|")
        return "".join(mark.join(cells) + mark * ("--parsable" in options) + "\n" for cells in lines)
    return "".join("".join(map(padded, cells, widths)) + "\n" for cells in lines)
