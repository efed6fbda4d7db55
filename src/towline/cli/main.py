"""The entry point: finds the command, and turns errors into a message and an exit status."""

import atexit
import contextlib
import difflib
import gc
import importlib
import os
import sys

import click

from towline.host.heap import fit_address_space_limit
from towline.protocol.base import Refusal

# Each module is imported only when one of its commands is used, which keeps the start quick.
_SECTIONS = {
    "Running jobs": {"launch": ["run", "submit"], "jobs": ["wait", "logs", "cancel", "rerun", "remove"]},
    "Steering them": {"control": ["checkpoint", "hold", "release", "priority", "put"], "branching": ["branch"]},
    "Workflow tools": {"stand_ins": ["stand-ins"]},
    "Their files": {"files": ["fetch", "ls", "cat"]},
    "Looking at them": {
        "inspect": ["status", "history", "why", "sites", "pilots", "web"],
        "stacks": ["stacks"],
        "accounts": ["usage"],
    },
    "Running a deployment": {
        "sites": ["add-site", "apply"],
        "deploy": ["init", "export", "add-user", "revoke", "up", "down", "drain", "accept-loss", "completion"],
        "doctor": ["doctor"],
    },
    "Trying it out": {"demonstration": ["demo"], "laboratory": ["lab"], "simulation": ["simulate"]},
}
_MODULES = {name: module for section in _SECTIONS.values() for module, names in section.items() for name in names}


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_MODULES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _MODULES:
            if not ctx.resilient_parsing:
                hint = "".join(f" Did you mean '{name}'?" for name in difflib.get_close_matches(cmd_name, _MODULES, 1))
                ctx.fail(f"No such command '{cmd_name}'.{hint}")
            return None
        module = importlib.import_module(f"towline.cli.{_MODULES[cmd_name]}")
        command: click.Command = getattr(module, cmd_name.replace("-", "_"))
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, section in _SECTIONS.items():
            commands = {name: self.get_command(ctx, name) for names in section.values() for name in names}
            with formatter.section(title):
                formatter.write_dl([(name, each.get_short_help_str(70)) for name, each in commands.items() if each])


@click.group(cls=_Commands, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110})
@click.version_option(package_name="towline")
def towline() -> None:
    """Runs an unchanged MPI program across batch clusters and an on-demand pool.

    TOWLINE_HOME names the deployment's directory (default: ~/.towline).
    """


def _drop_unwritten_notes() -> None:
    """Python would replace our exit status with 120 if it could not flush them."""
    try:
        sys.stderr.flush()
    except OSError:
        with contextlib.suppress(OSError):
            sys.stderr.close()


def main() -> None:
    # Imports create many objects and no garbage, so collect less often, and not at exit. Both save time.
    gc.set_threshold(100_000)
    atexit.register(gc.freeze)
    atexit.register(_drop_unwritten_notes)
    fit_address_space_limit()
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:  # closed, as by `>&-`
            setattr(sys, name, open(os.devnull, mode))  # noqa: SIM115
    try:
        towline(prog_name="towline")
    except Refusal as refusal:
        from towline.cli.common import harmless

        sys.exit(f"towline: {harmless(str(refusal))}")
    except UnicodeEncodeError as error:
        sys.exit(f"towline: {error.object!r} is not valid UTF-8")
    except OSError as error:
        if isinstance(error, ConnectionError) and error.errno is None:  # raised by Towline, with a message
            sys.exit(f"towline: {error}\ntowline: `towline doctor` checks each step of the way")
        where = f"{os.fsdecode(error.filename)}: " if error.filename else ""
        sys.exit(f"towline: {where}{error.strerror or error}")
