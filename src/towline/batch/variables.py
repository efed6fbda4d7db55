"""What the queue would tell a batch script as it starts: its variables, and the names of its files."""

import dataclasses
import os
import re
from collections.abc import Mapping, Sequence

from towline.batch.plan import queue_job
from towline.batch.request import Request
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec
from towline.protocol.levels import Since
from towline.protocol.queue_calls import first_members_id
from towline.protocol.queue_job import QueueJob
from towline.protocol.queue_nodes import nodes_of
from towline.protocol.queue_variables import node_variables

# The queue would set these too. A script that reads one is refused.
WITHOUT_VALUE = frozenset({"SLURM_TASK_PID", "SLURM_WORKING_CLUSTER", "PBS_JOBCOOKIE"})


def script_variables(
    spec: JobSpec, queue: QueueJob, job: JobId, env: Mapping[str, str], host: str, now_at: float
) -> dict[str, str]:
    """`env` has the script's other variables, and `host` is the submitter's."""
    variables = _slurms(spec, queue, job, env, now_at) if queue.queue == "slurm" else _pbs(spec, queue, job, env)
    variables["SLURM_SUBMIT_HOST" if queue.queue == "slurm" else "PBS_O_HOST"] = host
    variables |= queue.implied
    return {name: str(value) for name, value in variables.items() if value is not None} | queue.variables


def _slurms(spec: JobSpec, queue: QueueJob, job: JobId, env: Mapping[str, str], now_at: float) -> dict[str, object]:
    all_nodes, is_heterogeneous = nodes_of(spec), len(spec.programs) > 1
    variables: dict[str, object] = {
        **dict.fromkeys(("SLURM_PROCID", "SLURM_LOCALID", "SLURM_NODEID", "SLURM_GTIDS", "SLURM_PRIO_PROCESS"), 0),
        "SLURM_JOB_USER": user_of(env),
        "SLURM_JOB_UID": os.getuid(),
        "SLURM_JOB_GID": os.getgid(),
        "SLURM_TOPOLOGY_ADDR": all_nodes[0].name,
        "SLURM_TOPOLOGY_ADDR_PATTERN": "node",
        "SLURM_JOB_START_TIME": int(now_at),
        "SLURM_JOB_END_TIME": int(now_at + (spec.time_s or 365 * 86400)),
        "SLURM_HET_SIZE": len(spec.programs) if is_heterogeneous else None,
    }
    if spec.member is not None:
        variables |= {"SLURM_ARRAY_JOB_ID": queue.array_id, "SLURM_ARRAY_TASK_ID": spec.member}
    for index in range(len(spec.programs)):
        nodes = [node for node in all_nodes if node.component == index]
        own = {name: value for name, value in node_variables(nodes).items() if name.startswith("SLURM")}
        own |= dict.fromkeys(("SLURM_NNODES", "SLURM_JOB_NUM_NODES"), str(len(nodes)))
        own |= {"SLURM_JOB_ID": job, "SLURM_JOBID": job, "SLURM_JOB_NAME": spec.name}
        for ending in [""] * (index == 0) + [f"_HET_GROUP_{index}"] * is_heterogeneous:
            variables |= {name + ending: value for name, value in own.items()}
    return variables


def _pbs(spec: JobSpec, queue: QueueJob, job: JobId, env: Mapping[str, str]) -> dict[str, object]:
    nodes = nodes_of(spec)
    variables: dict[str, object] = {
        **{f"PBS_O_{name}": env.get(name) for name in ("HOME", "LANG", "PATH", "SHELL", "TZ")},
        "PBS_O_LOGNAME": user_of(env),
        "PBS_O_QUEUE": "towline",
        "PBS_O_SYSTEM": "Linux",
        "PBS_ENVIRONMENT": "PBS_BATCH",
        "PBS_JOBID": job,
        "PBS_JOBNAME": spec.name,
        "PBS_JOBDIR": queue.directory,
        "PBS_NODEFILE": node_variables(nodes[:1])["PBS_NODEFILE"],
        "PBS_NODENUM": 0,
        "PBS_VNODENUM": 0,
        "PBS_TASKNUM": 1,
        "PBS_NP": spec.ranks,
        "PBS_NUM_NODES": len(nodes),
        "PBS_NUM_PPN": len(nodes[0].slots),
        "PBS_WALLTIME": spec.time_s and int(spec.time_s),
        "NCPUS": scripts_threads(spec) or nodes[0].cores,
    }
    if spec.member is not None:
        variables |= {"PBS_ARRAY_ID": queue.array_id, "PBS_ARRAY_INDEX": spec.member, "PBS_ARRAYID": spec.member}
    return variables


def scripts_threads(spec: JobSpec) -> int:
    """As PBS gives them, unless Towline's options have changed the node. 0 if the directives do not say."""
    if not (spec.queue and spec.queue.threads):
        return 0
    node = nodes_of(spec)[0]
    return max(node.cores_per_slot, min(spec.queue.threads, node.cores))


def known_id(spec: JobSpec, job: JobId, level: int) -> str:
    """The id that the job's scripts see. That is the one which `sbatch` printed, if a job called that.

    It is that of an array only if the scripts may look for the member which has that id. That goes for every script
    without a `copy`, since an earlier release submitted it, and did not look.
    """
    if spec.queue and spec.queue.shared_id:
        is_first = spec.queue.alias and spec.queue.variables.get("SLURM_ARRAY_TASK_MIN") == str(spec.member)
        return spec.queue.array_id if is_first else job
    if spec.queue and spec.queue.copy and spec.queue.array_id == job and level >= Since.FIRST_MEMBERS_ID:
        return first_members_id(job)
    return spec.queue.alias if spec.queue and spec.queue.alias and spec.member is None else job


def user_of(env: Mapping[str, str]) -> str:
    return env.get("USER") or env.get("LOGNAME") or "towline"


def names_in_folders(request: Request, members: Sequence[int]) -> list[str]:
    """As in `QueueJob`."""
    if request.queue != "pbs":
        return []
    plain = queue_job(dataclasses.replace(request, output="", error=""), members, "")
    return [plain.output, plain.error]


def file_name(pattern: str, spec: JobSpec, queue: QueueJob, job: JobId, user: str) -> str:
    """Fills in Slurm's patterns, such as %j and %3a. A backslash turns them all off."""
    if "\\" in pattern:
        return pattern.replace("\\", "")
    member = 2**32 - 2 if spec.member is None else spec.member  # Slurm's own mark for no value
    numbers = {"j": job, "J": job, "A": queue.array_id or job, "a": member, "b": member % 10, "n": 0, "t": 0}
    texts = {"%": "%", "x": spec.name, "u": user, "N": "rank-0", "s": "batch"}

    def value_of(found: re.Match[str]) -> str:
        return texts[found[2]] if found[2] in texts else str(numbers[found[2]]).zfill(min(int(found[1] or 0), 10))

    return re.sub(rf"%([0-9]{{0,9}})([{''.join([*numbers, *texts])}])", value_of, pattern)
