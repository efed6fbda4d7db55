"""How jobs get on, in words for `status`."""

from towline.protocol.jobs import JobStatus
from towline.protocol.lags import Lag
from towline.protocol.progress import USE_WORDS, LostTo, TimeSpent


def span(seconds: float) -> str:
    minutes, rest = divmod(int(max(0, seconds)), 60)
    if minutes >= 60:
        return f"{minutes // 60}h{minutes % 60:02}m"
    return f"{minutes}m{rest:02}s" if minutes else f"{rest}s"


def losses(lost_s: dict[LostTo, float]) -> list[str]:
    """The greatest first."""
    causes = sorted(lost_s.items(), key=lambda each: -each[1])
    return [f"{span(seconds)} {USE_WORDS[cause]}" for cause, seconds in causes if seconds >= 1]


def lost_in_short(spent: TimeSpent) -> str:
    parts = losses(spent.lost_s)
    return f"{span(spent.age_s - spent.work_s)} ({parts[0]})" if len(parts) > 1 else "".join(parts)


def present(spent: TimeSpent) -> str:
    return f"{USE_WORDS[spent.now]} for {span(spent.now_for_s)}" if spent.now else ""


def last_output(job: JobStatus, most_chars: int = 1000) -> str:
    if (output := job.last_output) is None:
        return ""
    text = output.text if len(output.text) <= most_chars else f"{output.text[: most_chars - 3]}..."
    return text if job.ended_at else f"{span(output.age_s)} ago: {text}"


def lag_cells(lag: Lag, job: JobStatus) -> tuple[object, ...]:
    assert job.spent
    return (
        job.id,
        "" if job.member is None else job.member,
        span(lag.behind_s) if lag.behind_s else f"{span(lag.overdue_s)} overdue" if lag.overdue_s else "",
        f"{span(job.spent.lost_s[lag.cause])} {USE_WORDS[lag.cause]}" if lag.cause else "",
        f"silent for {span(lag.silent_s)}" if lag.silent_s and job.spent.now == "work" else present(job.spent),
        last_output(job, 60),
    )
