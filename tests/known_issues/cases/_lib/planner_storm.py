"""What the cases of storms share. The lab, the members and the checker are in `rig.py` and `check.py`."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import check
import rig
from rig import CONTROL, MB, Run, main, site  # noqa: F401


def story(run, job, lines=12):
    """The end of the job's history, with the times of the record."""
    run.say(f"history of job {job}:")
    for each in (run.call("story", job) or [])[-lines:]:
        print(
            f"   {each['at'] - (time.time() - run.now()):6.1f} {each.get('kind', '')}: {each['text']}"[:260], flush=True
        )


def has_told(run, job, words):
    return any(words in each["text"] for each in run.call("story", job) or [])


def runs_again(run, jobs):
    return all(run.lives(job) > 1 and run.is_moving(job) for job in jobs)


def losses(run, jobs, since_s):
    """For each member: the seconds that it has stood still since then, and those of work that it has to do again."""
    return {job: tuple(map(round, check.lost(run.steps(job), since_s, run.now()))) for job in jobs}


def sleep_until(run, at_s):
    time.sleep(max(at_s - run.now(), 0))


def reason(run, job):
    return run.latest.get(job, {}).get("reason") or ""


def save_and_lose_a_host(run, jobs, daemon="store-marlin-1"):
    """The members get notice. Once they are saved and stopped, and their copies have barely begun, a store host dies for good."""
    run.preempt(jobs)
    run.need(lambda: all(has_told(run, job, "was given notice") for job in jobs), 30, "the members' stop")
    if not CONTROL:
        run.fault("lose_host", daemon=daemon)


def give_pilots(*pilots):
    """Makes the next lab begin with these pilots, each a dict as in a trace's `initial_pilots`."""
    up = rig.labs.up

    def up_with_pilots(trace, *more, **options):
        trace.write_text(json.dumps(json.loads(trace.read_text()) | {"initial_pilots": pilots}))
        return up(trace, *more, **options)

    rig.labs.up = up_with_pilots


def unsaved_s(run, jobs):
    """For members that have left their pilots and can get no others: the seconds of work that each one's checkpoint lacks."""
    run.need(
        lambda: all(run.latest[job]["state"] == "queued" and "pilots" in reason(run, job) for job in jobs),
        90,
        "the members' stop",
    )
    kept = {job: int(((run.call("logs", job) or "").split()[-2:] or [0])[0]) for job in jobs}
    lost_s = {job: round((run.steps(job)[-1][3] - kept[job]) / 10) for job in jobs}
    story(run, max(lost_s, key=lost_s.get), 6)
    return lost_s


def nap_often(run):
    """The usual member sleeps until the clock's next tenth of a second. This one naps often, so that a slow node slows it."""
    source = Path(check.__file__).with_name("member.c").read_text()
    source = source.replace(
        "usleep(100000 - t.tv_nsec / 1000 % 100000);", "for (int nap = 0; nap < 25; nap++) usleep(4000);"
    )
    rig.subprocess.run(
        ["mpicc.mpich", "-O1", "-x", "c", "-o", run.inputs / "member", "-"], input=source, text=True, check=True
    )
