"""The command that shows where a job's ranks are."""

import click

from towline.cli.common import connect, harmless, json_option, print_json
from towline.protocol.base import JobId


@click.command()
@click.argument("job", metavar="ID")
@json_option
def stacks(job: JobId, as_json: bool) -> None:
    """Show where each rank of a running job is. Equal stacks are shown once."""
    with connect() as client:
        found = client.stacks(job)
    if as_json:
        return print_json(found)
    for stack in found:
        heading = f"{stack.who}: {stack.program}{'' if stack.is_main_thread else ', another thread'}"
        for line in (heading, *(f"    {each}" for each in [*map(str, stack.frames)] or [stack.problem])):
            click.echo(harmless(line).replace("\n", " "))
