from backups_sites import power_off
from operators_sites import CONTROL, NotSetUp, run, say


def main(s):
    s.describe("a", "b", "c", patience_s=10)
    s.add_all()
    jobs = [s.counter("--site", site)[0] for site in "ac"]
    if not CONTROL:
        power_off(s, "c")
    s.install_next_release()
    done = s.tl("apply", show=True, timeout=170)
    say("the jobs are", [(job.get("state"), job.get("reason")) for job in map(s.job, jobs)])
    if done.returncode == 124 and "c is out of reach" not in done.stderr:
        raise NotSetUp("the installation took too long")
    return done.returncode != 124


run(main)
