"""The options of `qsub`, from the manuals of PBS Professional and Torque."""

import re
from collections.abc import Mapping

from towline.batch.request import (
    CannotTake,
    Component,
    Hardware,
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
from towline.batch.slurm import BEGINS, HOLDS, MAILS, NO_GPUS, PLACES, RESUMES

# A centre names its own resources. Most choose nodes, but one whose name is like these may give the job's size.
_MAY_BE_A_SIZE = re.compile(r"tasks|procs|cpus|cores|threads|nodes|^size$", re.IGNORECASE)
_COUNTS = {"procs": "tasks", "mppwidth": "tasks", "ncpus": "tasks", "mpiprocs": "tasks"}
_COUNTS |= {"mppnppn": "tasks_per_node", "mppdepth": "cores_per_task"}
_MEMORIES = {"mem": "total_bytes", "pmem": "core_bytes", "mppmem": "core_bytes"}


def _size_bytes(text: str) -> int:
    if not (size := re.fullmatch(r"(\d{1,15})([kmgt]?)([bw]?)", text.lower(), re.ASCII)):
        raise CannotTake("needs a size, such as 500mb or 4gb")
    return int(size[1]) * (8 if size[3] == "w" else 1) << 10 * " kmgt".index(size[2] or " ")


def _check_others(resources: Mapping[str, str]) -> None:
    for name, value in resources.items():
        if re.search("gpus$|^n?accelerator", name) and value.lower() not in ("0", "false"):
            raise CannotTake(NO_GPUS)
        if _MAY_BE_A_SIZE.search(name) and value.isdecimal():
            raise CannotTake(f"has a centre's own size, {name}. Write it as select=NODES:ncpus=CORES:mpiprocs=RANKS")


def _chunk(text: str) -> Component:
    """As in `4:ncpus=128:mpiprocs=32` or `4:ppn=8`. Without `mpiprocs`, any of its cores can take a rank."""
    first = text.partition(":")[0]
    nodes = 1 if "=" in first else count(first)
    asked = {name: value for name, equals, value in (each.partition("=") for each in text.split(":")) if equals}
    cores, ppn, tasks, threads = (
        count(asked.pop(name)) if name in asked else 0 for name in ("ncpus", "ppn", "mpiprocs", "ompthreads")
    )
    hardware = Hardware(threads=threads or cores, has_tasks=bool(tasks or ppn))
    tasks = tasks or ppn or max(1, cores // (threads or 1))
    chunk = Component(nodes, nodes, tasks_per_node=tasks, cores_per_task=threads or max(1, cores // tasks))
    chunk.hardware = hardware
    chunk.node_bytes = _size_bytes(asked.pop("mem")) if "mem" in asked else None
    _check_others(asked)
    return chunk


def _set_resources(request: Request, text: str) -> str | None:
    others = {}
    for name, _, value in (resources := [each.partition("=") for each in text.split(",")]):
        if name in ("select", "nodes"):
            earlier, request.components = request.part, list(map(_chunk, value.split("+")))
            for each in (each for each in request.components if each.node_bytes is None):
                each.core_bytes, each.total_bytes = earlier.core_bytes, earlier.total_bytes
        elif name in _COUNTS:
            setattr(request.part, _COUNTS[name], count(value))
            if name == "ncpus":  # PBS makes one chunk of it
                request.part.hardware.threads = count(value)
        elif name in _MEMORIES:
            for each in request.components:
                each.set_memory(_MEMORIES[name], _size_bytes(value))
        elif name in ("walltime", "max_walltime"):
            if not re.fullmatch(r"\d{1,9}(:\d{1,9}){0,3}(\.\d+)?", value, re.ASCII):
                raise CannotTake("needs seconds, or a time such as 12:00:00")
            fields = zip(reversed(value.split(":")), (1, 60, 3600, 86400), strict=False)
            request.time_s = sum(float(each) * unit_s for each, unit_s in fields) or None
        else:
            others[name] = value
    _check_others(others)
    return PLACES if len(others) == len(resources) else None


def _set_attributes(request: Request, text: str) -> str | None:
    why_unused: str | None = PLACES
    for name, _, value in (each.partition("=") for each in re.split(r",(?=\w+=)", text)):
        if name in ("stagein", "stageout", "sandbox"):
            raise CannotTake("has the queue copy files. Put them in the input directory")
        if name == "depend":
            add_dependencies(request, value)
        elif name == "umask":
            if not re.fullmatch("0*[0-7]{1,3}", value):
                raise CannotTake("needs a mask, such as 022")
            request.umask = int(value, 8)
        elif name == "block" and value.lower() == "true":
            request.switches["wait"] = ""
        why_unused = None if name in ("depend", "umask") else why_unused
    return why_unused


def _file(name: str) -> Option:
    """Puts the path, which may follow a host's name, in the terms of Slurm's patterns."""

    def apply(request: Request, text: str) -> None:
        path = re.sub(r"^[\w.-]+:", "", text).replace("%", "%%").replace("^array_index^", "%a")
        for variable, pattern in (("JOBID", "%j"), ("JOBNAME", "%x"), ("O_WORKDIR", ".")):  # as Torque does
            path = re.sub(rf"\$(PBS_{variable}|\{{PBS_{variable}\}})", pattern, path)
        setattr(request, name, path)

    return Option(apply)


def _set_join(request: Request, text: str) -> None:
    if text not in ("oe", "eo", "n"):
        raise CannotTake("must be oe, eo or n")
    request.joins = text.strip("n")


def gives_size(directive: str) -> bool:
    return bool(re.search(rf"(?<!\S)-l\s*(\S*,)?[\"']?(select|nodes|{'|'.join(_COUNTS)})=", directive))


OPTIONS = table(
    {
        "-l": Option(_set_resources),
        "-W": Option(_set_attributes),
        "-N": sets("name"),
        "-J -t": Option(set_array),
        "-o": _file("output"),
        "-e": _file("error"),
        "-j": Option(_set_join),
        "-v": Option(lambda request, text: add_exports(request, text, has_escapes=True)),
        "-V": Option(lambda request, text: setattr(request, "exports_all", True), "none"),
        "-S": Option(lambda request, text: setattr(request, "shell", re.split("[@,]", text)[0])),
        "-d -w": sets("directory"),
        "-z": switch("quiet"),
        "-q": unused(PLACES, variables="PBS_QUEUE PBS_O_QUEUE"),
        "-A": unused("the sites' pilots have their own accounts", variables="PBS_ACCOUNT"),
        "-P -p": unused(PLACES),
        "-n": unused(PLACES, "none"),
        "-m -M": unused(MAILS),
        "-r -c": unused(RESUMES),
        "-k -R": unused("the output files are always written in place"),
        "-a": refused(BEGINS),
        "-h": refused(HOLDS),
        "-I -X": refused("asks for an interactive job"),
        "-u": refused("runs the job as someone else"),
    }
)
