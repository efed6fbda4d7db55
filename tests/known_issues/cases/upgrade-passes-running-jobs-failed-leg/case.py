import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import subprocess

from operators_upgrade import CONTROL, NotSetUp, run

# A serial model that exits 0 after a fatal error, as with Fortran's `stop`.
MODEL = r"""
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    puts(atoi(argv[1]) == 1990 ? "run complete" : "blew up");
    return 0;
}
"""
SCRIPT = "#!/bin/bash\n#SBATCH --ntasks=1\nuntil [ -e go ]; do sleep 0.3; done\n./model 1990\n./model 1991\n"


def main(m):
    m.start()
    (m.top / "model.c").write_text(MODEL)
    subprocess.run(["cc", m.top / "model.c", "-o", m.work / "model"], check=True)
    job = m.submit("--success-text", "run complete", m.write("job.slurm", SCRIPT))
    m.until(lambda: m.job(job)["state"] == "running", 60, "the job's start")
    m.restart(upgrades=not CONTROL)
    m.tl("put", job, m.write("go", ""), must=True)
    state, output = m.end_of(job)
    if "blew up" not in output:
        raise NotSetUp("the second leg has not run")
    return state == "failed"


run(main)
