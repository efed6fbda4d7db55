"""Steps that end otherwise than under `srun`."""

import subprocess

from tests.known_issues.runner import known_issue
from tests.known_issues.test_programs import runs_right
from tests.other_mpis.installations import MPIS
from tests.support import legs


@known_issue("step-of-unseen-open-mpi-fails")
def test_an_open_mpi_program_that_the_script_unpacks_runs(towline):
    legs.prepare(towline.cwd, MPIS["openmpi4"].compilers[".c"], MPIS["openmpi4"].libraries)
    subprocess.run(["gzip", towline.cwd / "legs"], check=True)
    towline.script("job.sh", "echo begun >&2; gzip -d legs.gz; srun ./legs tide 1 0 >log && echo right")
    return runs_right(towline, "-n", 2, "--batch", "job.sh")


@known_issue("steps-own-sigkill-passes-for-a-fault")
def test_a_script_gets_the_status_of_a_rank_that_kills_itself(towline):
    towline.script("job.sh", "echo begun >&2; srun timeout -s KILL 0.5 sleep 100; [ $? = 137 ] && echo right")
    return runs_right(towline, "-n", 1, "--batch", "job.sh")
