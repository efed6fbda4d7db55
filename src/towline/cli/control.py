"""Commands that steer jobs which have not ended."""

import sys
from collections.abc import Sequence

import click

from towline.cli.common import as_ranges, connect, job_ids, note
from towline.protocol.base import JobId
from towline.protocol.jobs import ENDED, JobStatus

_ids = click.argument("ids", nargs=-1, required=True, callback=job_ids, metavar="ID...")


@click.command()
@_ids
def checkpoint(ids: list[JobId]) -> None:
    """Take a checkpoint now, and wait until it counts."""
    with connect() as client:
        jobs = client.checkpoint(ids, _note_trouble)
    for job in jobs:
        if job.state not in ENDED:
            saved = f"is saved in checkpoint {job.checkpoints[-1].number}" if job.checkpoint else "has no work to save"
            note(f"job {job.id} {saved}")
    _exit_if_ended(jobs)


@click.command()
@_ids
def hold(ids: list[JobId]) -> None:
    """Save jobs and free their slots, until they are released."""
    with connect() as client:
        _exit_if_ended(client.hold(ids, _note_trouble))


@click.command()
@_ids
def release(ids: list[JobId]) -> None:
    """Let held jobs go on."""
    with connect() as client:
        _exit_if_ended(client.release(ids))


@click.command()
@_ids
@click.option("--to", type=click.IntRange(-(10**6), 10**6), required=True, metavar="N", help="Higher goes first.")
def priority(ids: list[JobId], to: int) -> None:
    """Change jobs' priority, within your fair share."""
    with connect() as client:
        _exit_if_ended(client.set_priority(ids, to))


def _note_trouble(job: JobStatus) -> None:
    note(f"job {job.id} is {job.state}: {job.reason}")


def _exit_if_ended(jobs: Sequence[JobStatus]) -> None:
    """Reports the jobs that have already ended, and exits: with 1 if any failed or was cancelled, otherwise with 0."""
    for state in ("completed", "failed", "cancelled"):
        if ended := [job.id for job in jobs if job.state == state]:
            note(f"{state} already: job{'s' * (len(ended) > 1)} {as_ranges(ended)}")
    sys.exit(int(any(job.state in ("failed", "cancelled") for job in jobs)))
