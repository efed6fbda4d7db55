"""Commands that get at a job's files."""

from collections.abc import Sequence
from pathlib import Path

import click

from towline.cli.common import connect, harmless, job_ids, note, progress_bar
from towline.protocol.base import JobId
from towline.protocol.jobs import ENDED, JobStatus


@click.command()
@click.argument("ids", nargs=-1, required=True, callback=job_ids, metavar="ID...")
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path), metavar="DIR")
@click.option("--include", multiple=True, metavar="GLOB", help="Only files that match, such as '*.nc'. Repeatable.")
@click.option("--exclude", multiple=True, metavar="GLOB", help="No files that match. Repeatable.")
def fetch(ids: list[JobId], directory: Path, include: tuple[str, ...], exclude: tuple[str, ...]) -> None:
    """Write a job's working directory to DIR. Only what DIR lacks is sent.

    For a job that still runs, it is that of the last checkpoint. Several jobs get a folder each, named after the
    member, or after the id if members do not tell them apart.
    """
    with connect() as client:
        jobs = {job.id: job for job in client.jobs(ids)}.values()
        by_member = len({job.member for job in jobs} - {None}) == len(jobs)
        places = {job.id: directory / str(job.member if by_member else job.id) for job in jobs}
        places = places if len(jobs) > 1 else dict.fromkeys(places, directory)
        with progress_bar("Fetching") as progress:
            fetched = client.fetch_all(places, progress, include=include, exclude=exclude)
    for job in fetched.jobs:
        if what := _unfinished_files(job):
            note(f"job {job.id} {'' if job.state == 'failed' else 'is '}{job.state}: {places[job.id]} holds {what}")
    note_set_aside(fetched.set_aside)
    if include and not fetched.written_files + fetched.present_files:
        note(f"no new file matches {' or '.join(include)}")
    else:
        note(
            f"wrote {fetched.written_files:,} files, with {fetched.downloaded_bytes / 1e6:,.1f} MB from the stores;"
            f" {fetched.present_files:,} were there already"
        )


def _unfinished_files(job: JobStatus) -> str | None:
    if job.state == "completed":
        return None
    if not job.snapshot:
        return "its inputs"
    if job.checkpoints and not (job.state in ENDED and job.partial):
        return f"checkpoint {job.checkpoints[-1].number}"
    return "its files as they stood"


def note_set_aside(paths: Sequence[Path]) -> None:
    for path in paths:
        note(harmless(f"a file of yours was in the way of the job's. Your version is now {path}"))
