import subprocess as sp
from pathlib import Path

from field_slurm import (
    CONTROL,
    describe,
    has_ended,
    inputs,
    main,
    need,
    say,
    show,
    slurm_site,
    start_slurm,
    status,
    tl,
    top,
    until,
)

SHIM = Path(__file__).with_name("no_flock.c")


def case():
    start_slurm(1)
    below = top / ("nowhere" if CONTROL else "disks")
    sp.run(["cc", "-shared", "-fPIC", f'-DNO_FLOCK_BELOW="{below}/"', "-o", top / "no_flock.so", SHIM], check=True)
    describe({"a": slurm_site(1, {"setup": [f"export LD_PRELOAD={top}/no_flock.so"]})})
    need(tl("up"))
    job = need(tl("submit", "-n", 2, "--input", inputs("in", "echo done >result"), "--", "./job.sh"))
    until(lambda: has_ended(job), 45, 2)
    show("sites")
    say(status(job)["state"], status(job)["reason"])
    return status(job)["state"] == "completed"


main(case)
