import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import json

from field_nodes import ask, inputs, need, say, start_slurm, status, tl, until
from field_slurm import CONTROL, describe, main, queue, show, sizes_from_init, slurm_site


def case():
    start_slurm(3)
    describe({"a": slurm_site(3, max_pilots=1, **sizes_from_init())}, lease_s=6, patience_s=15)
    need(tl("up"))
    if not CONTROL:
        ask("scontrol", "update", "NodeName=n1", "State=DRAIN", "Reason=repair")
    jobs = json.loads(
        need(
            tl(
                "submit",
                "--json",
                "-n",
                2,
                "--array",
                "1-3",
                "--time",
                "10h",
                "--input",
                inputs("in", "echo done"),
                "--",
                "./job.sh",
            )
        )
    )["jobs"]
    is_done = until(lambda: all(status(job)["state"] == "completed" for job in jobs), 150, 3)
    say(ask("sinfo", "-h", "-o", "%N %t"), "\n" + queue())
    show("why", jobs[0])
    show("sites")
    return is_done


main(case)
