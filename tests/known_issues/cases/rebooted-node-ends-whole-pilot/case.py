import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import os
import time

from field_nodes import (
    ask,
    boot,
    lose_power,
    must,
    need,
    say,
    start_nodes,
    stopped,
    three_jobs_in_one_pilot,
    tl,
    until,
    words_of_slurm,
)
from field_slurm import CONTROL, describe, main, queue, show, slurm_site


def case():
    start_nodes(3, os.environ.get("SLURM_SETTINGS", ""))
    describe({"a": slurm_site(3, max_nodes_per_pilot=3, max_pilots=1)}, lease_s=6, patience_s=15)
    need(tl("up"))
    jobs = three_jobs_in_one_pilot()
    time.sleep(3)
    lose_power("n1")
    must(until(lambda: "lost 1 of its 3" in tl("pilots").stdout, 60), "the pilot did not go on without its node")
    say("stopped by the power cut:", stopped(jobs))
    if not CONTROL:
        boot("n1")
        must(
            until(lambda: ask("sinfo", "-h", "-n", "n1", "-t", "down,idle", "-o", "%N") or len(stopped(jobs)) > 1, 40),
            "the node did not boot",
        )
    until(lambda: len(stopped(jobs)) > 1, 30, 2)
    say("stopped in the end:", lost := stopped(jobs), "\n" + queue())
    show("history", jobs[0])
    words_of_slurm()
    return len(lost) <= 1


main(case)
