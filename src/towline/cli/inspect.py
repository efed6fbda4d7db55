"""Commands that only look. `views` is imported late, so that scripts that poll with --json do not pay for it."""

import contextlib
import signal
import time

import click

from towline.cli.common import connect, harmless, job_ids, json_option, note, print_json
from towline.client import Client
from towline.client.chains import rest_of
from towline.protocol.base import JobId
from towline.protocol.jobs import ENDED, JobStatus

_REFRESH_S = 1.0


@click.command()
@click.argument("ids", nargs=-1, callback=job_ids, metavar="[ID...]")
@click.option("-w", "--watch", is_flag=True, help="Keep it up to date until the jobs have ended.")
@click.option("-l", "--long", "every_row", is_flag=True, help="A row for each member and leg, however many there are.")
@json_option
def status(ids: list[JobId], watch: bool, every_row: bool, as_json: bool) -> None:
    """Show one job, several, or all of yours."""
    with connect() as client:
        jobs = client.jobs(ids)
        if as_json:
            for update in client.watch([job.id for job in jobs]) if watch and jobs else [jobs]:
                print_json(update[0] if len(ids) == 1 else update)
        elif jobs:
            _show_jobs(client, jobs, bool(ids), watch, every_row)
        else:
            note("there are no jobs")


def _show_jobs(client: Client, jobs: list[JobStatus], named: bool, watch: bool, every_row: bool) -> None:
    from rich.console import RenderableType
    from rich.live import Live

    from towline.cli import views

    is_one, ids = named and len(jobs) == 1, {job.id for job in jobs if named}
    readings = client.chains(jobs)

    def draw() -> RenderableType:
        return views.job_details(jobs[0]) if is_one else views.job_list(jobs, every_row=every_row, named=ids)

    def with_chains(listed: list[JobStatus]) -> list[JobStatus]:
        return [*client.removed_from_chains(listed), *listed]

    def look() -> list[JobStatus]:
        if is_one:  # a job that has ended may be removed meanwhile
            return next(client.watch(list(ids)))
        if not named:
            return with_chains(client.jobs())
        chains = next(readings)
        own = [chains.jobs[id] for id in ids if id in chains.jobs]
        return own + rest_of(chains, own)

    jobs = jobs if is_one else look() if named else with_chains(jobs)
    if not watch:
        return views.console().print(draw())
    with Live(draw(), console=views.console(), auto_refresh=False) as live, contextlib.suppress(KeyboardInterrupt):
        while any(job.state not in ENDED for job in jobs):
            time.sleep(_REFRESH_S)
            try:
                jobs = look()
            except ConnectionError:
                readings = client.chains([job for job in jobs if job.id in ids])
            live.update(draw(), refresh=True)
    if not live.console.is_terminal:
        click.echo()  # off a terminal, Live does not end its last line


@click.command()
@click.argument("job", metavar="ID")
@json_option
def history(job: JobId, as_json: bool) -> None:
    """Tell a job's story: where it ran, when it was saved, and why it moved."""
    with connect() as client:
        lines = client.story(job)
    if as_json:
        return print_json(lines)
    from towline.cli import views

    views.console().print(views.story(lines))


@click.command()
@click.argument("job", metavar="ID")
def why(job: JobId) -> None:
    """Say why a job waits, and when it should start."""
    with connect() as client:
        click.echo(harmless(client.why(job)))


@click.command()
@json_option
def sites(as_json: bool) -> None:
    """List the sites, with their usage, goodput and storage."""
    with connect() as client:
        found = client.sites()
    if as_json:
        return print_json(found)
    from towline.cli import views

    views.console().print(views.site_list(found))


@click.command()
@click.option("-a", "--all", "include_ended", is_flag=True, help="Those that have ended too.")
@json_option
def pilots(include_ended: bool, as_json: bool) -> None:
    """List the pilots, and why each is held."""
    with connect() as client:
        found = client.pilots(include_ended=include_ended)
    if as_json:
        return print_json(found)
    from towline.cli import views

    views.console().print(views.pilot_list(found))


@click.command()
@click.option("--port", type=click.IntRange(0, 65535), default=0, help="Default: any free one.")
def web(port: int) -> None:
    """Bring the coordinator's web page to a browser on this machine."""
    with connect() as client, contextlib.suppress(KeyboardInterrupt):
        client.sites()  # fail here, not in the browser, if no coordinator answers
        click.echo(client.serve_page(port))
        note("open that address, which is as good as your credential for reading. Ctrl-C stops serving it")
        signal.pause()
