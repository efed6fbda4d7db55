from field_slurm import (
    CONTROL,
    ask,
    describe,
    inputs,
    main,
    must,
    need,
    queue,
    say,
    show,
    slurm_site,
    start_slurm,
    status,
    tl,
    until,
)


def case():
    start_slurm()
    ask("scontrol", "update", "partitionname=main", "state=down")  # so that the pilot waits until it is held
    describe({"a": slurm_site()})
    need(tl("up"))
    job = need(tl("submit", "-n", 2, "--input", inputs("in", "echo done"), "--", "./job.sh"))
    pilot = must(until(queue, 60), "no pilot was queued").split()[0]
    if not CONTROL:
        ask("scontrol", "hold", pilot)
    ask("scontrol", "update", "partitionname=main", "state=up")
    is_right = until(
        lambda: status(job)["state"] == "completed" or "held" in (tl("why", job).stdout + tl("sites").stdout).lower(),
        45,
        3,
    )
    show("why", job), show("sites"), show("pilots")
    say("the queue:", queue())
    return is_right


main(case)
