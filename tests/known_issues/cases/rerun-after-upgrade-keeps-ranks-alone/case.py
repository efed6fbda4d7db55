import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from operators_upgrade import CONTROL, NotSetUp, run


def main(m):
    m.start(is_old=not CONTROL)
    m.build_node_program()
    script = m.write("job.slurm", "#!/bin/bash\n#SBATCH --nodes=1 --ntasks-per-node=4\nsrun ./node\n")
    m.end_of(first := m.submit(script))
    m.restart()
    if m.end_of(m.submit(script)) != ("completed", "ranks=4 near=4"):
        raise NotSetUp("a new submission does not share its node")
    if (rerun := m.tl("rerun", first, show=True)).returncode:
        return "submit" in rerun.stderr  # a refusal that names the remedy
    return m.end_of(rerun.stdout.split()[0]) == ("completed", "ranks=4 near=4")


run(main)
