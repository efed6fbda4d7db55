"""Commands that get at a job's files."""

import dataclasses
import os
import sys
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import click

from towline.cli.common import connect, harmless, job_ids, json_option, no_chain_option, note, print_json, progress_bar
from towline.cli.fetched_legs import FetchedLegs
from towline.cli.late_inputs import note_missed_inputs, note_races
from towline.client import Client
from towline.client.download import Fetched
from towline.client.fetching.following import Chain
from towline.client.looking import committed_name
from towline.protocol.base import JobId, Refusal


@click.command()
@click.argument("ids", nargs=-1, required=True, callback=job_ids, metavar="ID...")
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path), metavar="DIR")
@click.option("--include", multiple=True, metavar="GLOB", help="Only files that match, such as '*.nc'. Repeatable.")
@click.option("--exclude", multiple=True, metavar="GLOB", help="No files that match. Repeatable.")
@click.option("--append", is_flag=True, help="Add a job's appended lines to a file that others have changed too.")
@click.option("--replace", is_flag=True, help="Take the job's version of such a file, and keep yours as NAME.yours.")
@click.option("-f", "--follow", is_flag=True, help="Fetch each checkpoint that counts, until the jobs have ended.")
@no_chain_option
def fetch(ids: list[JobId], directory: Path, follow: bool, no_chain: bool, **choices: Any) -> None:
    """Write a job's working directory to DIR. Only what DIR lacks is sent.

    For a job that has submitted its next leg, it is that of the last leg that has files. For a job that still runs, it
    is that of the last checkpoint. Several jobs get a folder each, named after the member, or after the id of a job
    that is in no array. A job that cannot have that name gets job-ID.
    """
    if choices["append"] and choices["replace"]:
        raise click.UsageError("Give --append or --replace, not both")
    with connect() as client:
        legs = FetchedLegs(client, ids, directory, follows_chains=not no_chain)
        jobs = legs.so_far
        note_missed_inputs(client, [job for job in jobs if job.state != "completed"])  # a put may yet mend that
        is_stale = note_missed_inputs(client, [job for job in jobs if job.state == "completed"])
        if follow:
            fetched = _follow(_steps(client, legs, choices))
            is_stale = is_stale or note_missed_inputs(client, fetched.jobs)
        else:
            with progress_bar("Fetching") as progress:
                fetched = client.fetch_all(legs.places, progress, chain=Chain(discarded=legs.discarded), **choices)
        is_stale |= note_races(client, list({job.id: job for job in (*legs.so_far, *fetched.jobs)}.values()))
        legs.note_what_is_left()
    places = legs.places
    for job in fetched.jobs:
        if job.state != "completed" and job.id in places:
            what = committed_name(job)
            note(f"job {job.id} {'' if job.state == 'failed' else 'is '}{job.state}: {places[job.id]} holds {what}")
    for id, place in places.items():
        if place != directory and (len(places) == 1 or not place.name.isdecimal()):
            note(f"job {id} is in {place}")
    note_fetched(fetched)
    if (include := choices["include"]) and not fetched.written_files + fetched.present_files:
        note(f"no new file matches {' or '.join(include)}")
    else:
        note(
            f"wrote {fetched.written_files:,} files, with {fetched.downloaded_bytes / 1e6:,.1f} MB from the stores"
            + ("" if follow else f"; {fetched.present_files:,} were there already")
        )
    if is_stale:
        sys.exit(1)


def _steps(client: Client, legs: FetchedLegs, choices: Mapping[str, Any]) -> Iterator[Fetched]:
    for places, unfinished in legs.in_turn():
        try:
            chain = Chain(unfinished=unfinished, discarded=legs.discarded)
            yield from client.follow_files(places, on_note=note, chain=chain, **choices)
        except Refusal as refusal:  # the chain has moved on, or a leg was removed. Its last leg gets a turn of its own
            if refusal.code not in ("old_leg", "unknown_job", "gone") or places.keys() - unfinished:
                raise


def _follow(steps: Iterable[Fetched]) -> Fetched:
    """Returns the totals. What else the user should know is said at once."""
    total, jobs = Fetched([], [], 0, 0, 0, []), {}
    for step in steps:
        note_fetched(step)
        jobs.update({job.id: job for job in step.jobs})
        total.written_files += step.written_files
        total.downloaded_bytes += step.downloaded_bytes
    return dataclasses.replace(total, jobs=list(jobs.values()))


@click.command()
@click.argument("job", metavar="ID")
@click.argument("path", default=".", metavar="[PATH]")
@click.option("-l", "--long", is_flag=True, help="With sizes and times. This is the default on a terminal.")
@json_option
def ls(job: JobId, path: str, long: bool, as_json: bool) -> None:
    """List a job's files. For a job that runs, as they are now."""
    with connect() as client:
        files = client.ls(job, path, note)
    if as_json:
        shown = (dataclasses.replace(f, name=_shown(f.name), target=f.target and _shown(f.target)) for f in files)
        return print_json(list(shown))
    is_long, width = long or sys.stdout.isatty(), max((len(f"{file.size_bytes:,}") for file in files), default=0)
    for file in files:
        name = harmless(_shown(file.name)).replace("\n", " ")
        if is_long:
            size = f"{file.size_bytes:,}" if file.kind == "file" else ""
            when = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(file.modified_at))
            name += "/" if file.kind == "directory" else f" -> {harmless(_shown(file.target))}" if file.target else ""
            name = f"{' ' if file.counted else '*'} {size:>{width}}  {when}  {name}"
        click.echo(name)
    if fresh := [_shown(file.name) for file in files if not file.counted]:
        these = "those marked * have" if is_long else ", ".join(fresh[:5]) + " and more" * (len(fresh) > 5) + ":"
        note(f"{these} changed since the last checkpoint, and not counted yet")


@click.command()
@click.argument("job", metavar="ID")
@click.argument("path")
@click.option("-f", "--follow", is_flag=True, help="Also print what is added, until the job ends.")
def cat(job: JobId, path: str, follow: bool) -> None:
    """Print one of a job's files. For a job that runs, as it is now."""
    with connect() as client:
        for data in client.cat(job, path, follow=follow, on_note=note):
            sys.stdout.buffer.write(data)
            sys.stdout.buffer.flush()


def _shown(name: str) -> str:
    return os.fsencode(name).decode(errors="backslashreplace")


def note_fetched(fetched: Fetched) -> None:
    note_set_aside(fetched.set_aside)
    for text in fetched.notes:
        note(text)


def note_set_aside(paths: Sequence[Path]) -> None:
    for path in paths:
        note(f"a file of yours was in the way of the job's. Your version is now {path}")
