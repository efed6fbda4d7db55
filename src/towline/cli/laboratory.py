"""`towline lab`."""

import os
from pathlib import Path
from typing import Any

import click

from towline import lab as labs
from towline.cli.common import duration, json_option, note, print_json
from towline.client.session import default_home

_trace = click.argument("trace", type=click.Path(exists=True, dir_okay=False, path_type=Path))
_home = click.option(
    "--home",
    type=click.Path(file_okay=False, resolve_path=True, path_type=Path),
    default=default_home,
    metavar="DIR",
    help="The lab's directory. Default: TOWLINE_HOME.",
)


@click.group()
def lab() -> None:
    """Emulate several sites, with their queues and a WAN, on this machine."""


@lab.command()
@_trace
@_home
@click.option("--members", is_flag=True, help="Submit a halo program for each of the trace's members.")
@click.option("--gateways", type=click.IntRange(1, 16), help="At each site. Default: 2.")
@click.option("--coordinators", type=click.Choice([1, 3]), help="Default: 3, given three sites and etcd.")
@click.option("--outbound-only", multiple=True, metavar="SITE", help="A site that accepts no connection from outside.")
@click.option("--shared", multiple=True, type=click.Path(exists=True, resolve_path=True), help="Seen by all sites.")
def up(trace: Path, home: Path, members: bool, **options: Any) -> None:
    """Start every daemon for the sites in TRACE. The trace's clock starts on return."""
    given: dict[str, Any] = {
        name: list(value) if isinstance(value, tuple) else value for name, value in options.items() if value
    }
    labs.up(trace, home, members, options=labs.Options(**given))
    note(f"the lab is up. Use it with: export TOWLINE_HOME={home}")


@lab.command()
@_home
def down(home: Path) -> None:
    """End the lab, and every process in it."""
    note("the lab is down" if labs.down(home) else f"no lab runs in {home}")


@lab.command()
@click.argument("kind", type=click.Choice(labs.STRIKE_KINDS), metavar="KIND")
@_home
@click.option("--site", help="The site to strike.")
@click.option("--duration", "--for", "duration_s", metavar="D", callback=duration, help="Default: until `lab heal`.")
@click.option("--daemon", help="A daemon's name, such as store-kestrel-0.")
@click.option("--pilot", help="A pilot's id.")
@click.option("--pilots", type=click.IntRange(1), help="How many pilots to pick at random.")
@click.option("--node", help="A compute node's host name, such as node-kestrel-0.")
@click.option("--factor", type=float, help="The share of its speed that is left to a gateway, disk or node.")
@click.option("--from", "source", metavar="SITE", help="For link_cut.")
@click.option("--to", metavar="SITE", help="For link_cut.")
@click.option("--one-way", is_flag=True, default=None, help="For link_cut.")
@click.option("--offset", "offset_s", type=float, metavar="SECONDS", help="For clock_step.")
def fault(kind: str, home: Path, **fields: object) -> None:
    """Strike the lab with a fault, now. docs/lab.md lists the kinds."""
    click.echo(labs.fault(home, kind, **{name: value for name, value in fields.items() if value is not None}))


@lab.command()
@_home
def heal(home: Path) -> None:
    """End every fault that holds."""
    labs.Lab(home).heal()


@lab.command()
@_home
@json_option
def status(home: Path, as_json: bool) -> None:
    """Show what really runs in the lab, whatever Towline believes."""
    state = labs.Lab(home).state()
    if as_json:
        return print_json(state)
    from towline.cli import views

    silent = [daemon.name for daemon in state.daemons if not daemon.listens]
    click.echo(f"Up for {views.span(state.now_s)}. Faults: {', '.join(state.faults) or 'none'}.")
    click.echo(f"{len(state.daemons)} daemons. Not listening: {', '.join(silent) or 'none'}.")
    rows = [(each.id, each.site, each.state, each.nodes, each.processes, each.ending or "") for each in state.pilots]
    views.console().print(views.table(("PILOT", "SITE", "STATE", "NODES", "PROCESSES", "FATE"), rows))


@lab.command("exec", context_settings={"allow_interspersed_args": False})
@_home
@click.argument("site")
@click.argument("command", nargs=-1, required=True)
def execute(home: Path, site: str, command: tuple[str, ...]) -> None:
    """Run a command on a site's login node."""
    words = [*labs.Lab(home).prefix(site), *command]
    os.execvp(words[0], words)
