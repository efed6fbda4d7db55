"""Commands that act on jobs that were submitted earlier."""

import functools
import re
import sys
import time
from collections.abc import Sequence

import click

from towline.cli.common import (
    as_ranges,
    connect,
    duration,
    exit_by_outcome,
    job_ids,
    jobs_in_words,
    json_option,
    no_chain_option,
    note,
    show_live,
    size,
)
from towline.cli.control import note_left_alone
from towline.cli.late_inputs import note_missed_inputs, note_races
from towline.cli.launch import show_submitted
from towline.client import Client
from towline.client.chains import rest_of, unended_after, wait_for_chains
from towline.protocol.base import JobId, Refusal

_TIMED_OUT = 124
_ids_to_destroy = functools.partial(job_ids, destructive=True)
_ids = click.argument("ids", nargs=-1, required=True, callback=job_ids, metavar="ID...")


@click.command()
@_ids
@click.option("--timeout", "timeout_s", metavar="D", callback=duration, help="Give up after this long.")
@no_chain_option
def wait(ids: list[JobId], timeout_s: float | None, no_chain: bool) -> None:
    """Wait for jobs to end, and for all that they submit. Exits 0 if all completed, 1 if not, 124 on time-out."""
    with connect() as client:
        try:
            jobs = client.wait(ids, timeout_s) if no_chain else wait_for_chains(client, ids, timeout_s)
        except TimeoutError:
            note("the time ran out before every job had ended")
            sys.exit(_TIMED_OUT)
        is_stale = note_missed_inputs(client, jobs) | note_races(client, jobs)
        exit_by_outcome(jobs, delivered=not is_stale)


@click.command()
@click.argument("job", metavar="ID")
@click.option("--stderr", is_flag=True, help="Its stderr, not its stdout.")
@click.option("-f", "--follow", is_flag=True, help="Show lines as they come, until the job ends.")
def logs(job: JobId, stderr: bool, follow: bool) -> None:
    """Print a job's output: what is committed, in rank order."""
    with connect() as client:
        if follow:
            show_live(client.follow([client.status(job).id]), stdout=not stderr, stderr_to="stdout" if stderr else None)
        else:
            sys.stdout.buffer.writelines(client.logs(job, stderr=stderr))
            sys.stdout.buffer.flush()


@click.command()
@click.argument("ids", nargs=-1, required=True, callback=_ids_to_destroy, metavar="ID...")
def cancel(ids: list[JobId]) -> None:
    """End jobs, whether they wait or run. Their files and output are kept as they stand."""
    with connect() as client:
        jobs = client.cancel(ids, lambda job: note(f"job {job.id} is {job.state}: {job.reason}"), by_id=True)
        rest = unended_after(client, jobs)
    for state in ("completed", "failed"):
        if ended := [job.id for job in jobs if job.state == state]:
            note(f"{jobs_in_words(ended)} had already {state}")
    note_left_alone("cancel", rest)
    for job in (lost := [job for job in jobs if job.work_lost]):
        note(f"job {job.id}: {job.reason}")
    sys.exit(int(bool(lost or rest)))


@click.command()
@_ids
@click.option("--failed", is_flag=True, help="Only those of them that failed.")
@click.option("--from-checkpoint", is_flag=True, help="Go on from each one's newest checkpoint.")
@click.option("--max-time", "max_time_s", metavar="D", callback=duration, help="A new limit, counted from now.")
@click.option("--memory-per-rank", "memory_bytes", metavar="SIZE", callback=size, help="A new limit, such as 4G.")
@json_option
def rerun(
    ids: list[JobId],
    failed: bool,
    from_checkpoint: bool,
    max_time_s: float | None,
    memory_bytes: int | None,
    as_json: bool,
) -> None:
    """Submit ended jobs again, with the inputs that they had."""
    with connect() as client:
        jobs = [job for job in client.jobs(ids) if job.state == "failed" or not failed]
        chosen, advice = [job.id for job in jobs], _advice_on_later_failures(client, ids) if failed else ""
        if not chosen:
            raise Refusal(advice or "none of those jobs has failed")
        again = client.rerun(
            chosen, from_checkpoint=from_checkpoint, max_time_s=max_time_s, memory_per_rank_bytes=memory_bytes
        )
        show_submitted(again, as_json)
    if advice:
        note(advice)
    puts = (put for job in jobs for put in job.events if put.files and not put.must_be_read)
    later = (put.what for put in puts if put.checkpoint and put.state != "missed")
    if not from_checkpoint and (names := list(dict.fromkeys(later))):
        note(f"what was put after the start does not come again by itself: {', '.join(names[:5])}")


def _advice_on_later_failures(client: Client, ids: Sequence[JobId]) -> str:
    """It leaves out what the rerun of a named job will submit again."""
    named = client.jobs(ids)
    chains, failed = next(client.chains(named)), [job for job in named if job.state == "failed"]
    repeated = {job.id for job in rest_of(chains, failed)}
    later = (job for job in rest_of(chains, named) if job.state == "failed" and not job.is_removed)
    if not (left := [job.id for job in later if job.id not in repeated]):
        return ""
    return (
        f"later in the chain, {jobs_in_words(left)} failed. --failed takes only the jobs that you name:"
        f" towline rerun {as_ranges(left)}"
    )


def _age(context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    if re.search(r"M(?![A-Za-z])", text or ""):
        raise click.BadParameter(f"in {text}, M may mean months or minutes. Write days, as in 30d, or min")
    return duration(context, option, text)


@click.command()
@click.argument("ids", nargs=-1, callback=_ids_to_destroy, metavar="[ID...]")
@click.option("--older-than", "age_s", metavar="D", callback=_age, help="Your jobs that ended this long ago.")
def remove(ids: list[JobId], age_s: float | None) -> None:
    """Forget ended jobs, and delete their data at every site."""
    if not ids and age_s is None:
        raise click.UsageError("Name the jobs, or give --older-than.")
    with connect() as client:
        jobs = [job for job in client.jobs(ids) if ids or job.user == client.person.name]
        if age_s is not None:
            jobs = [job for job in jobs if job.ended_at and job.ended_at < time.time() - age_s]
        if jobs:
            client.remove([job.id for job in jobs], by_id=True)
        note(f"removed {as_ranges(job.id for job in jobs) or 'nothing'}")
