from rig import CONTROL, ask, describe, has_ended, inputs, main, must, need, say, show, status, tl, until
from slurm import queue, slurm_site, start_slurm


def case():
    start_slurm(2, "PartitionName=main Nodes=ALL Default=YES")
    said = ask(
        "scontrol",
        "create",
        "reservation",
        "reservationname=monthly",
        "starttime=now+20days",
        "duration=600",
        "users=root",
        "nodes=ALL",
        "flags=maint",
    )
    must("created" in said, said)
    cluster = slurm_site(2, wall_limit_s=30 * 86400)
    if not CONTROL:
        del cluster["wall_limit_s"]
    describe({"a": cluster})
    need(tl("up"))
    job = need(tl("submit", "-n", 2, "--input", inputs("in", "echo done"), "--", "./job.sh"))
    until(lambda: has_ended(job), 180, 5)
    show("sites"), show("why", job)
    say("the queue:", queue())
    return status(job)["state"] == "completed"


main(case)
