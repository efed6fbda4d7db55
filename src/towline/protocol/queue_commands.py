"""The commands of launchers and batch queues. In a job, none of them may reach a centre's real queue."""

import re

from towline.protocol.queue_job import Queue

LAUNCHERS = ("srun", "mpiexec", "mpirun", "mpiexec_mpt", "aprun", "ibrun")  # Towline stands in for these and the next
LAUNCHER = re.compile(rf"({'|'.join(LAUNCHERS)})(\.(hydra|mpich|openmpi))?|orterun|prterun")
ANSWERED = ("sbatch", "sbcast", "scancel", "scontrol", "squeue", "sacct", "sstat", "qsub", "qstat", "qsig")
# A job that runs one of these fails, since a script would mostly go on without what it had asked for.
REFUSED = (
    *("salloc", "sattach", "sinfo", "strigger", "sshare", "sprio", "sreport", "sacctmgr", "sdiag", "scrontab"),
    *("qdel", "qalter", "qhold", "qrls", "qrerun", "qmove", "qselect", "pbsdsh", "pbsnodes", "pbs_tmrsh"),
    *("bsub", "bkill", "bjobs", "jsrun"),
)
REFUSED_REMEDY = (
    "which would reach the centre's own queue, and Towline does not stand in for it. Remove that call. To start a step,"
    " write srun or mpiexec"
)
# While this is set, the stand-ins that a user has put on PATH run the centre's own commands.
REAL_QUEUE_VARIABLE = "TOWLINE_REAL_QUEUE"
SUBMITTERS: dict[str, Queue] = {"sbatch": "slurm", "qsub": "pbs"}
BROADCAST = ".sbcast"  # in the job's $TMPDIR: what `sbcast` has put below /tmp, by its whole path
STAND_INS = "launchers"  # in the run directory, and first on a batch script's PATH
