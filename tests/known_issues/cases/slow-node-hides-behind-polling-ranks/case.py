import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
import mpi_lab as m


def main():
    """This lab measures a job's pace every 10 s, and four measurements make a verdict."""
    with m.case(nodes=4) as one:
        m.build(one.top / "in", HERE / "model.c")
        [job] = one.submit("-n", 2, "--", "./model", *(["control"] if m.CONTROL else []))
        one.until(lambda: "all ranks run" in one.tl("history", job)[1], 40, "the job's start")
        time.sleep(25)  # the job's past
        node = m.status(one, job)["incarnations"][-1]["nodes"][-1]
        if one.tl("lab", "fault", "node_slow", "--node", node, "--factor", 0.3)[0]:
            m.give_up("the node could not be slowed")
        is_found = one.until(lambda: "slow node" in one.tl("history", job)[1], 90)
        print(node, "is found to be slow" if is_found else "is not found to be slow")
        return bool(is_found)


m.run(main)
