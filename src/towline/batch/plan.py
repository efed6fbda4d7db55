"""Turns a request into a job's slots, nodes and files."""

import math
import os
import re
from collections.abc import Sequence

from msgspec.structs import replace

from towline.batch.request import Component, Request
from towline.batch.script_steps import Width, widest_step
from towline.batch.whole_nodes import WholeNodes
from towline.protocol.base import Refusal
from towline.protocol.jobs import Program
from towline.protocol.queue_job import NodeSize, QueueJob
from towline.protocol.sizes import MAX_RANKS

_SETS_THREADS = re.compile(r"(?m)^[^#\n]*?\b(OMP_NUM_THREADS=|setenv +OMP_NUM_THREADS\b)")
_ANY_NODES = WholeNodes(1, 1, are_shares=True)


def _nodes(part: Component) -> int:
    """0 if the script asks for none."""
    named = part.hardware.named_nodes
    return part.nodes or named * (named > 1)


def _implied_tasks(part: Component) -> int:
    """On each node. Without a number of tasks, `sbatch` multiplies the sockets, cores and threads that it is given."""
    own = part.hardware
    counts = list(filter(None, (own.sockets, own.cores_per_socket, own.threads_per_core)))
    has_fixed_nodes = (_nodes(part) or own.is_for_one_node) and part.nodes == part.most_nodes
    return math.prod(counts) if counts and has_fixed_nodes and not (part.tasks or part.tasks_per_node) else 0


def node_size_of(part: Component) -> NodeSize:
    own = part.hardware
    if own.told == "node":
        return "told"
    if part.tasks or part.tasks_per_node:
        return "cores open" if own.is_whole or own.least_cores else "asked"
    if (own.cores_per_socket and _implied_tasks(part)) or (own.least_cores and not own.is_whole):
        return "cores open"
    if own.is_whole or (_nodes(part) and (own.told or (part.cores_per_task or 1) == 1)):
        return "whole"
    return "cores open" if _nodes(part) else "asked"


def node_size(request: Request) -> NodeSize:
    """That of the component of which the least is known."""
    return max(map(node_size_of, request.components), key=("asked", "told", "cores open", "whole").index)


def slots_by_node(part: Component, cores: int = 0) -> list[int]:
    """A script that gives no number of tasks gets slots for so many `cores` on each node."""
    least, per_node = _nodes(part) or 1, part.tasks_per_node
    if part.hardware.nodes_file and not (part.nodes or part.tasks):
        raise Refusal(f"only {part.hardware.nodes_file} says how many nodes the job has. Add --nodes to the directives")
    unasked = max(1, _implied_tasks(part), -(-max(cores, part.hardware.least_cores) // (part.cores_per_task or 1)))
    tasks = part.tasks or least * (per_node or unasked)
    nodes = min(tasks, max(least, -(-tasks // (per_node or tasks))))
    if part.most_nodes and nodes > part.most_nodes:
        raise Refusal(f"{tasks} tasks do not fit on {part.most_nodes} nodes of {per_node}, as the directives ask")
    if tasks > MAX_RANKS:
        raise Refusal(f"the directives ask for {tasks:,} tasks, and a job may have at most {MAX_RANKS:,}")
    return [tasks // nodes + (node < tasks % nodes) for node in range(nodes)]


def _widest(request: Request, text: str) -> Width:
    if len(request.components) > 1 or node_size(request) == "asked":
        return Width()
    [part] = request.components
    asked, has_tasks = slots_by_node(part), part.tasks or part.tasks_per_node or _implied_tasks(part)
    return widest_step(text, len(asked), sum(asked) if has_tasks else 0, names_nodes=bool(_nodes(part)))


def _whole_cores(request: Request, part: Component, whole: WholeNodes) -> int:
    """Those of each of the component's nodes, if it counts on all that a node has. Or else 0."""
    # A heterogeneous job has no record of the cores that its tasks asked for, so more would give them more threads.
    is_shared_by_tasks = part.hardware.is_whole and not part.hardware.told and len(request.components) == 1
    if node_size_of(part) != "whole" and not is_shared_by_tasks:
        return 0
    return whole.cores_of_each(sum(len(slots_by_node(each)) for each in request.components))


def _slots(request: Request, part: Component, text: str, whole: WholeNodes) -> tuple[list[int], int]:
    """Their number on each node, and the cores of one."""
    widest, node_cores, asked = _widest(request, text), _whole_cores(request, part, whole), part.cores_per_task or 1
    is_filled = node_size_of(part) == "whole"  # with slots. Or else its tasks share its cores
    layout = slots_by_node(part, max(widest.of_any, (node_cores - node_cores % asked) * is_filled))
    is_settled = part.hardware.told or "SLURM_OVERCOMMIT" in request.variables
    for_steps = 0 if is_settled else -(-widest.of_srun // layout[0])
    return layout, max(asked, for_steps, 0 if is_filled else node_cores // layout[0])


def _asked_cores(request: Request, text: str, whole: WholeNodes) -> tuple[int, int]:
    """Those of a task and of a node, as in `QueueJob`."""
    if request.queue != "slurm" or len(request.components) > 1 or node_size(request) != "cores open":
        return 0, 0
    [part] = request.components
    cores = part.cores_per_task or 1
    has_more = _slots(request, part, text, whole)[1] > cores
    return cores * has_more, 0 if part.hardware.is_whole else cores * slots_by_node(part)[0]


def programs_for(request: Request, script: Program, text: str, whole: WholeNodes) -> list[Program]:
    """One for each component. A node whose size is left to the centre is made larger if a step is seen to need that."""
    sizes = [_slots(request, part, text, whole) for part in request.components]
    layouts, programs = [layout for layout, _ in sizes], []
    for part, (layout, cores) in zip(request.components, sizes, strict=True):
        memory_bytes = (part.node_bytes or 0) // layout[0] + (part.core_bytes or 0) * cores
        memory_bytes += (part.total_bytes or 0) // sum(map(sum, layouts))
        if memory_bytes >> 60:
            raise Refusal("the directives ask for far too much memory")
        sized = replace(script, ranks=sum(layout), cores_per_rank=cores, memory_per_rank_bytes=memory_bytes or None)
        has_nodes = _nodes(part) or part.tasks_per_node or (layout != [1] and not part.tasks)
        programs.append(replace(sized, slots_by_node=layout if has_nodes else []))
    return programs


def queue_job(
    request: Request, members: Sequence[int], submitted_in: str, text: str = "", whole: WholeNodes = _ANY_NODES
) -> QueueJob:
    output, error = _slurms_files(request, members) if request.queue == "slurm" else _pbs_files(request, members)
    if request.queue == "pbs":  # its files do not follow the script to another directory
        output, error = (os.path.join(submitted_in.replace("%", "%%"), each) for each in (output, error))
    output, error, stdin = ("" if each in (os.devnull, "none") else each for each in (output, error, request.input))
    variables = _slurms_variables(request, members) if request.queue == "slurm" else {"PBS_QUEUE": "towline"}
    variables["SLURM_SUBMIT_DIR" if request.queue == "slurm" else "PBS_O_WORKDIR"] = submitted_in
    task_cores, node_cores = _asked_cores(request, text, whole)
    return QueueJob(
        queue=request.queue,
        variables=variables | request.variables,
        implied=_implied_variables(request),
        node_size=node_size(request),
        asked_task_cores=task_cores,
        asked_node_cores=node_cores,
        threads=request.components[0].hardware.threads * (request.queue == "pbs"),
        sets_threads=bool(request.queue == "pbs" and _SETS_THREADS.search(text)),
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


def _endings(request: Request, index: int) -> list[str]:
    """Of the names of that component's variables."""
    return [""] * (index == 0) + [f"_HET_GROUP_{index}"] * (len(request.components) > 1)


def _implied_variables(request: Request) -> dict[str, str]:
    variables = dict(request.implied)
    for index, part in enumerate(request.components):
        for ending in _endings(request, index) if _implied_tasks(part) else ():
            variables |= {name + ending: str(sum(slots_by_node(part))) for name in ("SLURM_NTASKS", "SLURM_NPROCS")}
    return variables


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
        for ending in _endings(request, index):
            variables |= {name + ending: str(value) for name, value in asked.items() if value}
    if members:
        step = re.fullmatch(r"\d+-\d+:(\d+)(%\d+)?", request.array)
        array = {"COUNT": len(members), "MIN": min(members), "MAX": max(members), "STEP": step[1] if step else 1}
        variables |= {f"SLURM_ARRAY_TASK_{name}": str(value) for name, value in array.items()}
    return variables
