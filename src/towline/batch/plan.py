"""Turns a request into a job's slots, nodes and files."""

import math
import os
import re
from collections.abc import Sequence

from msgspec.structs import replace

from towline.batch.request import Component, Request
from towline.protocol.base import Refusal
from towline.protocol.jobs import Program
from towline.protocol.queue_job import QueueJob
from towline.protocol.sizes import MAX_RANKS

_LAUNCH = re.compile(r"\b(?:srun|mpiexec|mpirun)\b[^\n#;|&]{0,500}")
_SIZES = [
    re.compile(rf"""\s(?:{flags})[ \t=]*["']?\$?\{{?(\w+)""") for flags in ("-np|-n|--ntasks", "-c|--cpus-per-task")
]


def widest_step(script: str) -> int:
    """The most cores that a launcher is seen to ask for, by numbers or by variables that are set to numbers."""
    code = re.sub(r"(?m)^[ \t]*#.*", "", script).replace("\\\n", " ")
    values = dict(re.findall(r"\b(\w+) ?= ?[\"']?([0-9]{1,5})\b", code))

    def number(found: re.Match[str] | None) -> int:
        word = str(found[1]) if found else ""
        return int(text) if re.fullmatch("[0-9]{1,5}", text := values.get(word) or word) else 1

    return max((math.prod(number(size.search(line)) for size in _SIZES) for line in _LAUNCH.findall(code)), default=0)


def slots_by_node(part: Component, widest: int = 0) -> list[int]:
    """A script that names only nodes counts on its centre's cores, so it gets enough for its `widest` step."""
    least, per_node = part.nodes or 1, part.tasks_per_node
    tasks = part.tasks or least * (
        per_node or max(1, -(-widest // least // (part.cores_per_task or 1)) * bool(part.nodes))
    )
    nodes = min(tasks, max(least, -(-tasks // (per_node or tasks))))
    if part.most_nodes and nodes > part.most_nodes:
        raise Refusal(f"{tasks} tasks do not fit on {part.most_nodes} nodes of {per_node}, as the directives ask")
    if tasks > MAX_RANKS:
        raise Refusal(f"the directives ask for {tasks:,} tasks, and a job may have at most {MAX_RANKS:,}")
    return [tasks // nodes + (node < tasks % nodes) for node in range(nodes)]


def programs_for(request: Request, script: Program, widest: int) -> list[Program]:
    """One for each component."""
    layouts = [slots_by_node(part, widest * (len(request.components) == 1)) for part in request.components]
    programs = []
    for part, layout in zip(request.components, layouts, strict=True):
        cores = part.cores_per_task or 1
        memory_bytes = (part.node_bytes or 0) // layout[0] + (part.core_bytes or 0) * cores
        memory_bytes += (part.total_bytes or 0) // sum(map(sum, layouts))
        if memory_bytes >> 60:
            raise Refusal("the directives ask for far too much memory")
        sized = replace(script, ranks=sum(layout), cores_per_rank=cores, memory_per_rank_bytes=memory_bytes or None)
        programs.append(replace(sized, slots_by_node=layout if part.nodes or part.tasks_per_node else []))
    return programs


def queue_job(request: Request, members: Sequence[int], submitted_in: str) -> QueueJob:
    output, error = _slurms_files(request, members) if request.queue == "slurm" else _pbs_files(request, members)
    if request.queue == "pbs":  # its files do not follow the script to another directory
        output, error = (os.path.join(submitted_in.replace("%", "%%"), each) for each in (output, error))
    output, error, stdin = ("" if each in (os.devnull, "none") else each for each in (output, error, request.input))
    variables = _slurms_variables(request, members) if request.queue == "slurm" else {"PBS_QUEUE": "towline"}
    variables["SLURM_SUBMIT_DIR" if request.queue == "slurm" else "PBS_O_WORKDIR"] = submitted_in
    return QueueJob(
        queue=request.queue,
        variables=variables | request.variables,
        output=output,
        error=error,
        input=stdin,
        appends=request.appends,
        directory=os.path.normpath(os.path.join(submitted_in, request.directory)),
        umask=request.umask,
        signal=request.signal,
        in_turn=request.in_turn,
        exported=sorted(request.exports),
    )


def _slurms_files(request: Request, members: Sequence[int]) -> tuple[str, str]:
    output = request.output or ("slurm-%A_%a.out" if members else "slurm-%j.out")
    return output, request.error or output


def _pbs_files(request: Request, members: Sequence[int]) -> tuple[str, str]:
    files = {}
    for letter, path in (("o", request.output), ("e", request.error)):
        is_directory = os.path.basename(path) in ("", ".", "..")
        files[letter] = os.path.join(path, f"%x.{letter}{'%A.%a' if members else '%j'}") if is_directory else path
    return (files[request.joins[0]],) * 2 if request.joins else (files["o"], files["e"])


def _slurms_variables(request: Request, members: Sequence[int]) -> dict[str, str]:
    """`sbatch` sets most of them only for an option that it was given."""
    variables = {"SLURM_JOB_PARTITION": "towline", "SLURM_CLUSTER_NAME": "towline"}
    for index, part in reversed(list(enumerate(request.components))):
        layout = slots_by_node(part)
        tasks = sum(layout) if part.tasks or part.tasks_per_node else None
        asked = {
            **dict.fromkeys(("SLURM_NTASKS", "SLURM_NPROCS"), tasks),
            "SLURM_NTASKS_PER_NODE": part.tasks_per_node,
            "SLURM_CPUS_PER_TASK": part.cores_per_task,
            "SLURM_MEM_PER_NODE": part.node_bytes and part.node_bytes >> 20,
            "SLURM_MEM_PER_CPU": part.core_bytes and part.core_bytes >> 20,
        }
        for ending in [""] * (index == 0) + [f"_HET_GROUP_{index}"] * (len(request.components) > 1):
            variables |= {name + ending: str(value) for name, value in asked.items() if value}
    if members:
        step = re.fullmatch(r"\d+-\d+:(\d+)(%\d+)?", request.array)
        array = {"COUNT": len(members), "MIN": min(members), "MAX": max(members), "STEP": step[1] if step else 1}
        variables |= {f"SLURM_ARRAY_TASK_{name}": str(value) for name, value in array.items()}
    return variables
