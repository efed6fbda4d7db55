"""The command that starts members from a spin-up's checkpoint."""

from typing import Any

import click

from towline.cli.common import connect, json_option, note, progress_bar
from towline.cli.launch import show_submitted
from towline.protocol.base import JobId


@click.command()
@click.argument("job", metavar="ID")
@click.option("--array", metavar="1-300", help="One job per member. {member} stands for its number.")
@click.option("--parameters", metavar="CSV", help="One job per row. {column} stands for the row's value.")
@click.option("--template", "templates", metavar="FILE[:NAME]", multiple=True, help="Fill those into this file.")
@click.option("--file", "files", metavar="FILE[:NAME]", multiple=True, help="A changed file, as it is. Repeatable.")
@click.option("--deliver", metavar="GLOB:SITE:DIR", multiple=True, help="As for submit. The job's own is not kept.")
@click.option("--name", help="Default: the job's name with -branch.")
@click.option("--key", help="Branching the same again with the same key returns the same jobs.")
@json_option
def branch(job: JobId, as_json: bool, **options: Any) -> None:
    """Start new jobs from a job's newest checkpoint, with changed files.

    Only their files differ: arguments and variables stay those of the job. One that never reads a changed file fails.
    """
    with connect() as client:
        try:
            with progress_bar("Sending") as progress:
                ids = client.branch(job, progress, on_note=note, **options)
        except ValueError as error:
            raise click.UsageError(str(error)) from None
        show_submitted(ids, as_json)  # at once, since an interrupt no longer withdraws them
