"""Commands that set sites up over ssh, and keep them up to date."""

import signal
import sys
from typing import Any

import click

from towline import admin
from towline.cli.common import duration, note
from towline.cli.doctor import show_finding


@click.command("add-site")
@click.argument("name")
@click.option("--ssh", metavar="HOST", help="How you log in there: HOST, USER@HOST or 'ssh OPTIONS HOST'.")
@click.option("--here", is_flag=True, help="The site is this host and account, so it needs no ssh.")
@click.option("--partition", "--queue", metavar="NAME", help="Default: the queue's own default.")
@click.option("--account", metavar="NAME", help="The project that the queue charges.")
@click.option("--qos", metavar="NAME", help="For Slurm.")
@click.option("--store", metavar="DIR", help="For checkpoints: large, and not purged. Default: in the site's home.")
@click.option("--setup", multiple=True, metavar="LINE", help="Runs first, as 'module load python' would. Repeatable.")
@click.option("--python", metavar="PATH", help="The site's Python, from 3.11 on. Default: one on its PATH.")
@click.option("--dir", "directory", metavar="DIR", help="The site's home. Default: ~/towline-NAME there.")
@click.option("--provider", type=click.Choice(["slurm", "pbs", "local"]), help="Default: the queue that it has.")
@click.option("--host", metavar="NAME", help="The login node as compute nodes know it. Default: its own name.")
@click.option("--port", type=click.IntRange(1, 65000), metavar="N", help="The first of nine. Default: from 7400 on.")
@click.option("--via", metavar="'ssh HOST'", help="Reach it over ssh. Default: only if there is no other way.")
@click.option("--daemons", type=click.Choice(["login", "batch"]), help="Run them on the login node, or in batch jobs.")
@click.option("--wait", "wait_s", default="10m", metavar="D", callback=duration, help="For the test pilot to start.")
@click.option("--no-pilot", is_flag=True, help="Request no test pilot.")
def add_site(name: str, here: bool, setup: tuple[str, ...], wait_s: float, no_pilot: bool, **options: Any) -> None:
    """Install Towline at a site, start it there, and check it.

    The first site begins a deployment in TOWLINE_HOME. A site that is in deployment.toml already keeps its settings.
    After an error, run it again.
    """
    if here == bool(options["ssh"]):
        raise click.UsageError("give either --ssh HOST or --here")
    account = admin.Account(setup=list(setup), **{key: options.pop(key) for key in ("ssh", "directory", "python")})
    _end_tidily_on_signals()
    findings = admin.add_site(
        name,
        account,
        admin.NewSite(**options),
        pilot_wait_s=0.0 if no_pilot else wait_s,
        may_prompt=sys.stdin.isatty(),
        tell=note,
    )
    for finding in findings:
        show_finding(finding)
    if any(finding.verdict == "fail" for finding in findings):
        note(f"{name} has been added, but does not work yet. After an edit of deployment.toml: towline apply")
        sys.exit(1)
    note(f"{name} has been added. To change its settings, edit deployment.toml and run: towline apply")


@click.command()
@click.option("--no-hold", is_flag=True, help="Go on without saving the jobs first, as when the daemons are down.")
def apply(no_hold: bool) -> None:
    """Send deployment.toml and this release to all sites.

    It refuses an edit that would lose data. It restarts only the sites that an edit affects, one at a time, and starts
    any that are down. If they run another release, it holds all jobs, upgrades every site, and releases the jobs.
    After an error, run it again.
    """
    _end_tidily_on_signals()
    outcomes = admin.apply(hold=not no_hold, may_prompt=sys.stdin.isatty(), tell=note)
    sys.exit("not sent" in outcomes.values())


def _end_tidily_on_signals() -> None:
    for signum in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signum, signal.default_int_handler)
