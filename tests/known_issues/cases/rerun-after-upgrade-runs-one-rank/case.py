import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from operators_upgrade import CONTROL, NotSetUp, run


def main(m):
    m.start()
    m.build_node_program()
    m.write("model.sh", "#!/bin/bash\nmpiexec -n $(nproc) ./node\n")
    first = m.submit(m.write("job.slurm", "#!/bin/bash\n#SBATCH --nodes=1\n./model.sh\n"))
    if m.end_of(first)[0] != "failed":
        raise NotSetUp("deaa6be6 has not failed the job")
    m.restart(upgrades=not CONTROL)
    if (rerun := m.tl("rerun", "--failed", first, show=True)).returncode:
        return "submit" in rerun.stderr  # a refusal that names the remedy
    state, output = m.end_of(rerun.stdout.split()[0])
    return state == "failed" or output.startswith("ranks=4 ")


run(main)
