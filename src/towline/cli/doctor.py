"""The command that checks sites."""

import contextlib
import signal
import sys

import click

from towline.cli.common import duration, json_option, note, print_json, site_names
from towline.client.session import default_home
from towline.doctor import Finding, examine
from towline.embedded import wake_embedded
from towline.host.home import Home

_COLOURS = {"ok": "green", "warn": "yellow", "fail": "red", "skip": "white"}


def show_finding(finding: Finding) -> None:
    verdict = click.style(f"{finding.verdict:4}", fg=_COLOURS[finding.verdict])
    click.echo(f"{verdict}  {finding.site or 'all'}: {finding.check}: {finding.text}")
    if finding.remedy:
        click.echo(f"      -> {finding.remedy}")


@click.command()
@click.argument("sites", nargs=-1, shell_complete=site_names)
@click.option("--wait", "wait_s", default="10m", metavar="D", callback=duration, help="For the test pilot to start.")
@click.option("--no-pilot", is_flag=True, help="Request no test pilot.")
@json_option
def doctor(sites: tuple[str, ...], wait_s: float, no_pilot: bool, as_json: bool) -> None:
    """Check sites from end to end, and say how to fix them.

    Disks and queues are checked on the host of their daemon, so run it at each site too.
    """
    home, findings = Home(default_home()), []
    wake_embedded(home)
    if not no_pilot:
        note("the last check runs a small job at each site, and may wait in its queue")
    for signum in (signal.SIGTERM, signal.SIGHUP):  # so that the test jobs are removed
        signal.signal(signum, signal.default_int_handler)
    with contextlib.closing(examine(home, sites, 0.0 if no_pilot else wait_s)) as examination:
        for finding in examination:
            findings.append(finding)
            if not as_json:
                show_finding(finding)
    if as_json:
        print_json(findings)
    sys.exit(any(finding.verdict == "fail" for finding in findings))
