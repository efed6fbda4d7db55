from backups_sites import stand_in
from operators_sites import CONTROL, run, say


def main(s):
    s.describe("a")
    s.by_hand()
    s.script("job.sh", "#!/bin/bash\nsleep 100\n")
    is_right = True
    for name, value in (
        ("SQUEUE_ACCOUNT", "ocean"),
        ("SQUEUE_PARTITION", "compute"),
    ):  # the user's defaults at the centre
        s.env = {} if CONTROL else {name: value}
        job = stand_in(s, "sbatch", "--parsable", "job.sh").stdout.strip()
        s.await_state(job, "running")
        done = stand_in(s, "squeue", "-h", "-j", job)
        say(
            s.env,
            f"job {job} is {s.job(job)['state']}. squeue exits with {done.returncode}, and prints {done.stdout!r}",
        )
        is_right &= job in done.stdout
    return is_right


run(main)
