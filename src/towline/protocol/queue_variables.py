"""The variables by which Slurm, PBS, LSF and Grid Engine tell a program about its job.

- Those that say which work to do are true in every job. They describe a rank's cell as its node, as MPI does, so
  they never change at a move.
- A batch script also has its job's id and nodes, as under `sbatch`. One with directives has just what its queue
  would set: see batch/variables.py.
- A job that is submitted within a queue's job keeps that job's id, as under `mpiexec`, and has its own nodes.
- All others are unset, and a job that would take one for a value is refused by name: see programs/queue_names.py and
  pilot/software/variables.py.
"""

import re
from collections.abc import Sequence
from dataclasses import asdict, dataclass

from towline.protocol.queue_nodes import QueueNode, count_list, host_list
from towline.protocol.software import RUN_PATH

NODE_FILE = "nodefile"  # in the run directory
QUEUE_VARIABLE = re.compile(
    r"SLURMD?_[A-Z0-9_]+"
    r"|PBS_(O_\w+|JOB(ID|NAME|DIR|COOKIE)|NODE(FILE|NUM)|ENVIRONMENT|QUEUE|SERVER|TASKNUM|VNODENUM|NP|NUM_(NODES|PPN)"
    r"|(GPU|MIC)FILE|WALLTIME|ACCOUNT|ARRAY(ID|_ID|_INDEX))"
    r"|LSB_(JOB\w+|DJOB_\w+|(MCPU_)?HOSTS|QUEUE|\w*HOSTFILE|MAX_NUM_PROCESSORS)|LS_SUBCWD"
    r"|SGE_(O_\w+|TASK_\w+)|PE_HOSTFILE|NSLOTS"
    r"|FLUX_(JOB_(ID|SIZE|NNODES)|TASK_(RANK|LOCAL_ID))|PALS_((LOCAL_)?RANKID|LOCAL_SIZE|NODEID|NRANKS)|ALPS_APP_PE"
)
# Programs ask for these to learn whether they run under a queue.
SIGN_OF_A_QUEUE = re.compile(
    r"SLURM_(JOB_?ID|STEP_?ID|CLUSTER_NAME|CONF)|PBS_(JOBID|ENVIRONMENT)|(LSB_JOB|FLUX_JOB_)ID"
)
# By these an MPI library would take the queue's launcher for its own.
HIDDEN_FROM_MPI = (
    *("SLURM_JOBID", "SLURM_JOB_ID", "SLURM_STEPID", "SLURM_STEP_ID", "SLURM_CONF", "SLURM_MPI_TYPE"),
    *("SLURM_NODELIST", "SLURM_JOB_NODELIST", "SLURM_STEP_NODELIST", "SLURMD_NODENAME", "SLURM_CPU_BIND_TYPE"),
    *("PBS_JOBID", "PBS_ENVIRONMENT", "PBS_NODEFILE", "LSB_JOBID"),
)


@dataclass
class Facts:
    """What is known of the job and of one of its processes. None leaves that fact's variables unset."""

    rank: int | None = None
    ranks: int | None = None
    cores_per_rank: int | None = None
    node: int | None = None
    nodes: int | None = None
    rank_on_node: int | None = None
    ranks_per_node: int | None = None
    name: str | None = None
    directory: str | None = None
    member: int | None = None
    members: int | None = None
    first_member: int | None = None
    last_member: int | None = None


_NAMES = {
    "rank": "SLURM_PROCID",
    "ranks": "SLURM_NTASKS SLURM_NPROCS SLURM_STEP_NUM_TASKS PBS_NP",
    "cores_per_rank": "SLURM_CPUS_PER_TASK",
    "node": "SLURM_NODEID",
    "nodes": "SLURM_NNODES SLURM_JOB_NUM_NODES SLURM_STEP_NUM_NODES PBS_NUM_NODES",
    "rank_on_node": "SLURM_LOCALID",
    "ranks_per_node": "SLURM_NTASKS_PER_NODE PBS_NUM_PPN",
    "name": "SLURM_JOB_NAME PBS_JOBNAME",
    "directory": "SLURM_SUBMIT_DIR PBS_O_WORKDIR SGE_O_WORKDIR LS_SUBCWD",
    "member": "SLURM_ARRAY_TASK_ID PBS_ARRAY_INDEX PBS_ARRAYID LSB_JOBINDEX SGE_TASK_ID",
    "members": "SLURM_ARRAY_TASK_COUNT",
    "first_member": "SLURM_ARRAY_TASK_MIN SGE_TASK_FIRST",
    "last_member": "SLURM_ARRAY_TASK_MAX SGE_TASK_LAST",
}


def true_variables(facts: Facts) -> dict[str, str]:
    known = ((fact, value) for fact, value in asdict(facts).items() if value is not None)
    return {name: str(value) for fact, value in known for name in _NAMES[fact].split()}


def one_rank_a_node(
    rank: int, ranks: int, cores_per_rank: int, name: str, directory: str, member: int | None, array: list[int]
) -> Facts:
    """`array` is empty, or has the number of members, the first and the last."""
    return Facts(rank, ranks, cores_per_rank, rank, ranks, 0, 1, name, directory, member, *array)


def node_variables(nodes: Sequence[QueueNode], own: int = 0) -> dict[str, str]:
    """For a process on the node of that index."""
    return {
        **dict.fromkeys(("SLURM_JOB_NODELIST", "SLURM_NODELIST"), host_list(nodes)),
        "SLURM_TASKS_PER_NODE": count_list(len(node.slots) for node in nodes),
        "SLURM_JOB_CPUS_PER_NODE": count_list(node.cores for node in nodes),
        "SLURM_CPUS_ON_NODE": str(nodes[own].cores),
        "SLURMD_NODENAME": nodes[own].name,
        "PBS_NODEFILE": f"{RUN_PATH}/{NODE_FILE}",
    }


OF_THE_NODES = frozenset(node_variables([QueueNode(range(1))]))
OF_A_STEP = ("SLURM_STEP_ID", "SLURM_STEPID", "SLURM_GTIDS", "SLURM_STEP_NODELIST", "SLURM_STEP_TASKS_PER_NODE")
JOB_IDS = ("SLURM_JOB_ID", "SLURM_JOBID", "PBS_JOBID")
ALWAYS_TRUE = frozenset(true_variables(one_rank_a_node(0, 1, 1, "", "", None, [])))
OF_AN_ARRAY = frozenset(true_variables(Facts(member=0, members=0, first_member=0, last_member=0)))


def queue_of(name: str) -> str:
    """The same for all variables of one queue."""
    start = name.partition("_")[0]
    return {"SLURMD": "SLURM", "LS": "LSB", "PE": "SGE", "NSLOTS": "SGE"}.get(start, start)


def queue_remedy(name: str) -> str:
    return (
        f"which a queue would set, and which has no true value in this job. Give it one with --env {name}=VALUE, or"
        f" leave it unset with --env {name}="
    )
