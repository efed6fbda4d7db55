"""The statuses of an ensemble of 300, of which a few are in trouble."""

from towline.protocol.jobs import IncarnationStatus, JobStatus
from towline.protocol.progress import LastOutput, TimeSpent

SUBMITTED_AT, AGE_S = 1.8e9, 36_000
HOSTILE = "[red]<img src=x onerror=alert(1)>\x1b]0;title\x07"
STOPPED = (
    "rank 1 exited with status 2; its stderr ends:\nSTOP 2\nrank 0 also wrote; its stderr ends:\nno such grid\nSTOP 2"
)


def member(number, state="running", now="work", reason=None, silent_s=4, text="day 812 cfl 0.31", **lost_s):
    lost_s = {"queued": 1800, "saving": 300} | lost_s
    return JobStatus(
        id=str(number + 27),
        state=state,
        reason=reason,
        ranks=2,
        incarnations=[IncarnationStatus(epoch, {"pool": 2}, None) for epoch in (1, 2, 3)],
        checkpoints=[],
        user="ann",
        name="gyre",
        member=number,
        submitted_at=SUBMITTED_AT,
        ended_at=None if now is not None else SUBMITTED_AT + AGE_S,
        spent=TimeSpent(AGE_S, AGE_S - sum(lost_s.values()), lost_s, now, 2400),
        last_output=text
        and LastOutput(text, SUBMITTED_AT + AGE_S - silent_s, silent_s, silent_s if now == "work" else 4),
    )


def ensemble():
    troubled = [
        member(12, "failed", None, STOPPED, queued=35_000, text="STOP 2"),
        member(40, redone=7200, text=HOSTILE),
        member(77, text=None),
        member(137, "paused", "outage", "marlin is out of reach", silent_s=2400, outage=2400),
        member(200, queued=12_600, text="day 544 cfl 0.29"),
    ]
    by_number = {job.member: job for job in troubled}
    return [by_number.get(number) or member(number) for number in range(1, 301)]
