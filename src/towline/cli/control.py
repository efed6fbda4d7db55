"""Commands that steer jobs which have not ended."""

import sys
from collections import defaultdict
from collections.abc import Sequence

import click

from towline.cli.common import as_ranges, connect, job_ids, jobs_in_words, note, progress_bar
from towline.client import Client
from towline.client.chains import unended_after
from towline.protocol.base import JobId
from towline.protocol.jobs import ENDED, JobStatus

_MOST_PATHS_NAMED = 5
_ids = click.argument("ids", nargs=-1, required=True, callback=job_ids, metavar="ID...")
_optional_ids = click.argument("ids", nargs=-1, callback=job_ids, metavar="[ID]...")


@click.command()
@_ids
def checkpoint(ids: list[JobId]) -> None:
    """Take a checkpoint now, and wait until it counts."""
    with connect() as client:
        jobs = client.checkpoint(ids, _note_trouble)
        for job in (job for job in jobs if job.state not in ENDED):
            saved = f"is saved in checkpoint {job.checkpoints[-1].number}" if job.checkpoint else "has no work to save"
            note(f"job {job.id} {saved}")
        _exit_if_ended(client, "checkpoint", jobs)


@click.command()
@_optional_ids
@click.option("--all", "takes_all", is_flag=True, help="All your jobs that have not ended. For an admin, everyone's.")
def hold(ids: list[JobId], takes_all: bool) -> None:
    """Save jobs and free their slots, until they are released."""
    _require_either(ids, takes_all)
    with connect() as client:
        _exit_if_ended(client, "hold", client.hold(ids or [job.id for job in client.jobs(unended=True)], _note_trouble))


@click.command()
@_optional_ids
@click.option("--all", "takes_all", is_flag=True, help="All your held jobs. For an admin, everyone's.")
def release(ids: list[JobId], takes_all: bool) -> None:
    """Let held jobs go on."""
    _require_either(ids, takes_all)
    with connect() as client:
        _exit_if_ended(
            client, "release", client.release(ids or [job.id for job in client.jobs(unended=True) if job.held])
        )


def _require_either(ids: Sequence[JobId], takes_all: bool) -> None:
    if bool(ids) == takes_all:
        raise click.UsageError("give either the jobs' ids or --all")


@click.command()
@_ids
@click.option("--to", type=click.IntRange(-(10**6), 10**6), required=True, metavar="N", help="Higher goes first.")
def priority(ids: list[JobId], to: int) -> None:
    """Change jobs' priority, within your fair share."""
    with connect() as client:
        _exit_if_ended(client, f"priority --to {to}", client.set_priority(ids, to))


@click.command()
@click.argument("ids", callback=lambda context, option, word: job_ids(context, option, [word]), metavar="ID")
@click.argument("files", nargs=-1, required=True, type=click.Path(readable=False), metavar="FILE...")
@click.option("--to", metavar="DIR", help="Place them by their names in this folder of the job's directory.")
def put(ids: list[JobId], files: tuple[str, ...], to: str | None) -> None:
    """Place files in a job's directory, and wait until no restart can lose them.

    ID may stand for several jobs, as 7-306 and gyre:1-300 do. A file below the job's input directory keeps its place
    there, and any other goes to the top. The ranks of a running job pause until a checkpoint counts.
    """
    with connect() as client, progress_bar("Sending") as progress:
        placed = client.put(ids, files, progress, to=to, on_trouble=_note_trouble)
    jobs: dict[str, list[JobId]] = defaultdict(list)
    for job, each in placed.items():
        paths = ", ".join(each.paths) if len(each.paths) <= _MOST_PATHS_NAMED else f"{len(each.paths):,} files"
        point = f"checkpoint {each.checkpoint}" if each.checkpoint else "the start"
        jobs[f"{paths}, from {point if len(placed) == 1 else 'now'} on"].append(job)
    for what, alike in jobs.items():
        note(f"job{'s' * (len(alike) > 1)} {as_ranges(alike)} {'have' if len(alike) > 1 else 'has'} {what}")


def _note_trouble(job: JobStatus) -> None:
    note(f"job {job.id} is {job.state}: {job.reason}")


def note_left_alone(command: str, ids: Sequence[JobId]) -> None:
    if ids:
        note(f"the chain goes on with {jobs_in_words(ids)}, which you did not name: towline {command} {as_ranges(ids)}")


def _exit_if_ended(client: Client, command: str, jobs: Sequence[JobStatus]) -> None:
    """Reports the jobs that have already ended. It exits with 1 if one did not complete, or if its chain goes on."""
    for state in ("completed", "failed", "cancelled"):
        if ended := [job.id for job in jobs if job.state == state]:
            note(f"{state} already: job{'s' * (len(ended) > 1)} {as_ranges(ended)}")
    note_left_alone(command, rest := unended_after(client, jobs))
    sys.exit(int(bool(rest) or any(job.state in ("failed", "cancelled") for job in jobs)))
