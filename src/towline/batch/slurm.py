"""The options of `sbatch`, from its manual."""

import re
import signal

from towline.batch.request import (
    CannotTake,
    Option,
    Request,
    add_dependencies,
    add_exports,
    count,
    refused,
    set_array,
    sets,
    switch,
    table,
    unused,
)
from towline.protocol.queue_job import EarlySignal
from towline.protocol.queue_nodes import hosts_in

NO_GPUS = "asks for GPUs, and Towline cannot checkpoint those"
PLACES, MAILS = "Towline chooses where and when the job runs", "Towline sends no mail"
RESUMES = "a job that loses its nodes goes on from its checkpoint"
HOLDS = "Towline cannot do as it submits. Remove it, and use `towline hold`"
BEGINS = "sets a time to start, which Towline does not keep. Submit the job then, or give it --needs"
_TUNES = "it changes only speed or accounting"


def _set_nodes(request: Request, text: str) -> None:
    least, _, most = text.partition("-")
    request.part.nodes, request.part.most_nodes = count(least), count(most or least)


def _counts(name: str) -> Option:
    return Option(lambda request, text: setattr(request.part, name, count(text)))


def _hardware(name: str, variables: str = "") -> Option:
    def apply(request: Request, text: str) -> None:
        setattr(request.part.hardware, name, 0 if text == "*" else count(text.partition("-")[0]))
        request.variables |= dict.fromkeys(variables.split(), text)

    return Option(apply)


def _set_node_info(request: Request, text: str) -> None:
    for name, each in zip(("sockets", "cores_per_socket", "threads_per_core"), text.split(":", 2), strict=False):
        _hardware(name).apply(request, each or "*")
    request.part.hardware.is_for_one_node = True
    if threads := request.part.hardware.threads_per_core:
        request.implied["SLURM_THREADS_PER_CORE"] = str(threads)


def _set_hint(request: Request, text: str) -> str:
    request.implied["SLURM_HINT"] = text
    if text == "multithread":
        request.implied["SLURM_NTASKS_PER_CORE"] = "65535"  # Slurm's mark for no limit
    else:
        request.part.hardware.threads_per_core, request.implied["SLURM_THREADS_PER_CORE"] = 1, "1"
    return _TUNES


def _set_exclusive(request: Request, text: str) -> str | None:
    """With `user` or `mcs`, the job has only the cores that it asks for."""
    request.part.hardware.is_whole |= (is_whole := text.lower() not in ("user", "mcs"))
    return None if is_whole else PLACES


def _set_tasks_per_socket(request: Request, text: str) -> None:
    request.part.hardware.is_whole, request.variables["SLURM_NTASKS_PER_SOCKET"] = True, text


def _set_nodes_file(request: Request, text: str) -> str:
    request.part.hardware.nodes_file = text
    return PLACES


def _name_nodes(request: Request, text: str) -> str:
    """Only their number counts."""
    if "/" in text:
        return _set_nodes_file(request, text)
    try:
        request.part.hardware.named_nodes = len(set(hosts_in(text)))
    except ValueError as error:
        raise CannotTake(f"cannot be used: {error}") from None
    return PLACES


def _memory(name: str) -> Option:
    def apply(request: Request, text: str) -> None:
        if not (size := re.fullmatch(r"(\d{1,9})(?:([KMGT])B?)?", text.upper(), re.ASCII)):
            raise CannotTake("needs a size, such as 500M or 4G")
        request.part.set_memory(name, int(size[1]) << 10 * " KMGT".index(size[2] or "M"))

    return Option(apply)


def _set_time(request: Request, text: str) -> None:
    if text.upper() in ("UNLIMITED", "INFINITE", "-1"):
        text = "0"
    if not (found := re.fullmatch(r"(?:(\d{1,9})-)?(\d{1,9}(?::\d{1,9}){0,2})", text, re.ASCII)):
        raise CannotTake("needs minutes, or a time such as 12:00:00 or 2-00:00:00")
    fields = found[2].split(":")
    units_s = (3600, 60, 1) if found[1] or len(fields) == 3 else (60, 1)
    total_s = 86400 * int(found[1] or 0) + sum(int(each) * unit for each, unit in zip(fields, units_s, strict=False))
    request.time_s = total_s or None


def signal_number(name: str) -> int:
    """Raises CannotTake."""
    known = signal.Signals.__members__.get("SIG" + name.upper().removeprefix("SIG"), 0)
    if not 0 < (number := int(name) if re.fullmatch("[0-9]{1,2}", name) else int(known)) < signal.SIGSYS:
        raise CannotTake("needs a signal, such as USR1")
    if number in (signal.SIGSTOP, signal.SIGTSTP):
        raise CannotTake("would stop the job for good")
    return number


def _set_signal(request: Request, text: str) -> None:
    if not (found := re.fullmatch(r"(?:([RB]{1,2}):)?(\w+)(?:@(\d{1,5}))?", text, re.ASCII | re.IGNORECASE)):
        raise CannotTake("needs a signal and seconds, as in B:USR1@300")
    to_script = "B" in (found[1] or "").upper()
    request.signal = EarlySignal(number=signal_number(found[2]), ahead_s=float(found[3] or 60), to_script=to_script)


def _set_dependencies(request: Request, text: str) -> None:
    add_dependencies(request, text)
    request.implied["SLURM_JOB_DEPENDENCY"] = text


def _set_export(request: Request, text: str) -> None:
    first, _, rest = text.partition(",")
    request.exports_all, request.exports = "ALL" in text.upper().split(","), {}
    add_exports(request, rest if first.upper() in ("ALL", "NONE", "NIL") else text)
    request.exports.pop("ALL", None)
    request.variables["SLURM_EXPORT_ENV"] = text  # srun reads it


def _set_open_mode(request: Request, text: str) -> None:
    if not text.lower().startswith(("a", "t")):
        raise CannotTake("must be append or truncate")
    request.appends = text.lower().startswith("a")
    request.variables["SLURM_OPEN_MODE"] = text[0].lower()  # srun reads it


def _set_overcommit(request: Request, text: str) -> None:
    request.variables["SLURM_OVERCOMMIT"] = "1"  # srun reads it


def _check_resources(request: Request, text: str) -> str:
    if re.search(r"\b(gpu|mps|shard)\b(?![:=]0\b)", text):
        raise CannotTake(NO_GPUS)
    return PLACES


def _check_begin(request: Request, text: str) -> str:
    """A delay only spaces jobs out. A time of day may be when their input arrives."""
    if not re.fullmatch(r"now(\+\d+(seconds?|minutes?)?)?", text.lower()):
        raise CannotTake(BEGINS)
    return PLACES


OPTIONS = table(
    {
        "-N --nodes": Option(_set_nodes),
        "-n --ntasks": _counts("tasks"),
        "--ntasks-per-node --tasks-per-node": _counts("tasks_per_node"),
        "-c --cpus-per-task": _counts("cores_per_task"),
        "--sockets-per-node": _hardware("sockets"),
        "--cores-per-socket": _hardware("cores_per_socket"),
        "--threads-per-core": _hardware("threads_per_core", "SLURM_THREADS_PER_CORE"),
        "-B --extra-node-info": Option(_set_node_info),
        "--hint": Option(_set_hint),
        "--mincpus": _hardware("least_cores"),
        "--ntasks-per-socket": Option(_set_tasks_per_socket),
        "--exclusive": Option(_set_exclusive, "optional"),
        "-w --nodelist": Option(_name_nodes),
        "-F --nodefile": Option(_set_nodes_file),
        "--mem": _memory("node_bytes"),
        "--mem-per-cpu": _memory("core_bytes"),
        "-J --job-name": sets("name"),
        "-a --array": Option(set_array),
        "-t --time": Option(_set_time),
        "--signal": Option(_set_signal),
        "-d --dependency": Option(_set_dependencies),
        "--export": Option(_set_export),
        "-o --output": sets("output"),
        "-e --error": sets("error"),
        "-i --input": sets("input"),
        "--open-mode": Option(_set_open_mode),
        "-O --overcommit": Option(_set_overcommit, "none"),
        "-D --chdir --workdir": sets("directory"),
        "--wrap": switch("wrap", "needed"),
        "-W --wait": switch("wait"),
        "--parsable": switch("parsable"),
        "-Q --quiet": switch("quiet"),
        "--ignore-pbs": switch("ignore-pbs"),
        "-v --verbose": switch("verbose"),
        "-p --partition": unused(PLACES, variables="SLURM_JOB_PARTITION"),
        "-q --qos": unused(PLACES, variables="SLURM_JOB_QOS"),
        "--reservation": unused(PLACES, variables="SLURM_JOB_RESERVATION"),
        "-M --clusters --cluster": unused(PLACES, variables="SLURM_CLUSTER_NAME"),
        "-A --account": unused("the sites' pilots have their own accounts", variables="SLURM_JOB_ACCOUNT"),
        "-C --constraint --prefer --cluster-constraint --batch -x --exclude --switches -L --licenses --tmp --priority"
        " --time-min --deadline --delay-boot --wait-all-nodes --segment": unused(PLACES),
        "--nice": unused(PLACES, "optional"),
        "--contiguous -s --oversubscribe --spread-job --use-min-nodes --reboot": unused(PLACES, "none"),
        "--gres": Option(_check_resources),
        "-b --begin": Option(_check_begin),
        "--mail-type --mail-user": unused(MAILS),
        "--requeue --no-requeue": unused(RESUMES, "none"),
        "-k --no-kill": unused(RESUMES, "optional"),
        "--kill-on-invalid-dep": unused("a job whose dependency cannot be met always fails"),
        "--ntasks-per-core": unused(_TUNES, variables="SLURM_NTASKS_PER_CORE"),
        "-m --distribution": unused("it is left to srun", variables="SLURM_DISTRIBUTION"),
        "--mem-bind --cpu-freq --network --power --profile --acctg-freq -S --core-spec --thread-spec --comment"
        " --wckey --mcs-label --extra --gres-flags": unused(_TUNES),
        "--get-user-env --propagate": unused("your variables and limits go with the job", "optional"),
        "-G --gpus --gpus-per-node --gpus-per-task --gpus-per-socket --gpu-bind --gpu-freq --cpus-per-gpu --mem-per-gpu"
        " --ntasks-per-gpu": refused(NO_GPUS),
        "-H --hold": refused(HOLDS),
        "--test-only": refused("submits nothing. Remove it, and use --dry-run"),
        "--container --container-id --container-image": refused("runs the job in a container, which no image can hold"),
        "--bb --bbf": refused("stages files through a burst buffer. Put them in the input directory"),
        "--export-file": refused("Towline does not read. Name the variables with --export"),
        "--uid --gid": refused("runs the job as someone else"),
    }
)
# These override the directives.
VARIABLES = {
    f"SBATCH_{name}": f"--{option}"
    for name, option in {
        **{each.upper(): each for each in ("account", "partition", "qos", "export", "output", "error", "signal")},
        "JOB_NAME": "job-name",
        "TIMELIMIT": "time",
        "ARRAY_INX": "array",
        "OPEN_MODE": "open-mode",
        "MEM_PER_NODE": "mem",
        "MEM_PER_CPU": "mem-per-cpu",
        "INPUT": "input",
        "EXCLUSIVE": "exclusive",
        "HINT": "hint",
    }.items()
}
