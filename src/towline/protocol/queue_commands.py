"""The commands of launchers and batch queues. In a job, none of them may reach a centre's real queue."""

import re

from towline.protocol.queue_job import Queue

LAUNCHERS = ("srun", "mpiexec", "mpirun")  # Towline stands in for these
LAUNCHER = re.compile(rf"({'|'.join(LAUNCHERS)})(\.(hydra|mpich|openmpi))?|orterun|prterun")
# A job that runs one of these fails, since a script would mostly go on without what it had asked for.
REFUSED = (
    *("sbatch", "salloc", "sattach", "sbcast", "scancel", "scontrol", "squeue", "sinfo", "sacct", "sstat", "strigger"),
    *("qsub", "qdel", "qstat", "qalter", "qhold", "qrls", "qsig", "pbsdsh", "bsub", "bkill", "bjobs"),
    *("aprun", "jsrun", "ibrun"),
)
REFUSED_REMEDY = (
    "which would reach the centre's own queue, and Towline does not stand in for it yet. Remove that call. To start a"
    " step write srun or mpiexec, and for a next leg submit it with --needs or --input-from"
)
SUBMITTERS: dict[str, Queue] = {"sbatch": "slurm", "qsub": "pbs"}
BROADCAST = ".sbcast"  # in the job's $TMPDIR: what `sbcast` has put below /tmp, by its whole path
STAND_INS = "launchers"  # in the run directory, and first on a batch script's PATH
