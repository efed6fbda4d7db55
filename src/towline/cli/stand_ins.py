"""`towline stand-ins`, and the program behind the commands that it writes."""

import shlex
import sys
from collections.abc import Callable
from pathlib import Path

import click

from towline.cli.attending import interrupt_on_signals
from towline.cli.common import harmless, note
from towline.client import Client
from towline.client.session import default_home
from towline.client.workflows.commands import COMMANDS
from towline.client.workflows.installing import CYLC_RUNNER, write_stand_ins
from towline.client.workflows.queue import Queue
from towline.client.workflows.watcher import start_watcher
from towline.embedded import wake_embedded
from towline.host.heap import fit_address_space_limit
from towline.host.home import Home
from towline.protocol.base import Refusal

_SLURM_RELEASE = "22.05.8"  # whose output the stand-ins are compared with. Tools choose their options by it
_PATIENCE_S = {"sbatch": 60.0, "scancel": 30.0}
_POLLS_PATIENCE_S = 5.0


@click.command("stand-ins", context_settings={"ignore_unknown_options": True, "allow_interspersed_args": False})
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.argument("options", nargs=-1, type=click.UNPROCESSED)
def stand_ins(directory: Path, options: tuple[str, ...]) -> None:
    """Write stand-ins for Slurm's commands, and a job runner for Cylc.

    With them, workflow tools submit to this deployment. OPTIONS are those of `submit`, and every job gets them.
    """
    if str(directory).startswith("-"):
        raise click.UsageError("Name the directory first, and then the options")
    with Client() as client:
        write_stand_ins(directory, client.home, [word for word in options if word != "--"])
    path = shlex.quote(str(directory.absolute()))
    note(
        f"wrote {', '.join(COMMANDS)} and {CYLC_RUNNER}.py. Next:\n"
        f'  PATH={path}:"$PATH" snakemake --executor slurm\n'
        f"  export CYLC_PYTHONPATH={path}  # with `job runner = {CYLC_RUNNER}` and `communication method = poll`"
    )


def _start_watcher(client: Client, queue: Queue, tell: Callable[[str], None]) -> None:
    """A failure here must not pass for that of a submission which has been made."""
    try:
        start_watcher(client, queue.ledger)
    except (OSError, Refusal) as error:
        tell(f"jobs' files will come back only when you ask about them, since nothing can watch for them: {error}")


def main(own_options: str, name: str, *words: str) -> int:
    def tell(text: str) -> None:
        click.echo(f"{name}: {harmless(text)}", err=True)

    if words in (("--version",), ("-V",)):
        click.echo(f"slurm {_SLURM_RELEASE}")
        return 0
    if words in (("--help",), ("--usage",)):
        click.echo(f"This is Towline's stand-in for Slurm's {name}. Towline's docs/workflows.md says what it takes.")
        return 0
    fit_address_space_limit()
    interrupt_on_signals()
    try:
        try:
            wake_embedded(Home(default_home()))
        except Refusal as refusal:  # a poll still has to list the jobs
            tell(str(refusal))
        with Client(patience_s=_PATIENCE_S.get(name, _POLLS_PATIENCE_S)) as client:
            queue = Queue(client, shlex.split(own_options), tell)
            try:
                text, status = COMMANDS[name](queue, words)
            finally:
                _start_watcher(client, queue, tell)
    except (Refusal, OSError, ValueError) as error:
        tell(f"error: {error}")
        return 1
    except KeyboardInterrupt:
        return 130
    click.echo(text, nl=False)
    return status


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
