"""`towline demo`."""

import contextlib
import signal
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import click
from rich.console import Console, RenderableType
from rich.live import Live

from towline.cli import views
from towline.client import Client, JobStatus
from towline.demo.scenario import OCEAN, Outcome, run_scenario
from towline.protocol.base import JobId
from towline.sim.trace import load_trace
from towline.web.page import render_page

_QUIET_KINDS = {"submitted", "started", "checkpointed"}  # the table shows these


class _Display:
    """Prints each move as it happens, above a table of where the members run."""

    def __init__(self, console: Console, live: Live) -> None:
        self._console, self._live = console, live
        self._seen: dict[JobId, tuple[JobStatus, int]] = {}
        self._started_s: float | None = None

    def update(self, client: Client, jobs: Sequence[JobStatus]) -> None:
        self._started_s = self._started_s or time.monotonic()
        for job in jobs:
            before, told = self._seen.get(job.id, (None, 0))
            if job != before:
                story = client.story(job.id)
                self._seen[job.id] = job, len(story)
                for line in story[told:]:
                    if line.kind not in _QUIET_KINDS:
                        elapsed_s = time.monotonic() - self._started_s
                        text = f"{elapsed_s:5.1f} s  member {job.member}  {line.kind:<9}  {line.text}"
                        self._console.print(views.plain(text, "" if line.kind == "placed" else "dim"))
        self._live.update(views.job_list(jobs), refresh=True)


@click.command()
@click.option("--timeline", type=click.Path(dir_okay=False, path_type=Path), help="Also draw the run, as an HTML file.")
@click.option("--keep", type=click.Path(file_okay=False, path_type=Path), help="Leave the lab's logs and data here.")
def demo(timeline: Path | None, keep: Path | None) -> None:
    """Run an ocean ensemble through expiries and preemptions on three emulated sites."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    console = Console(stderr=True, width=None if sys.stderr.isatty() else 200, highlight=False)
    with contextlib.ExitStack() as stack:
        display = _Display(console, stack.enter_context(Live(console=console, auto_refresh=False, transient=True)))
        outcome = run_scenario(load_trace(OCEAN / "demo.json"), console.print, display.update, keep=keep)
    views.console().print(_verdicts(outcome))
    if timeline:
        timeline.write_text(render_page(outcome.timeline), encoding="utf-8")
    if not outcome.right:
        sys.exit("towline: the demo failed. `towline demo --keep DIR` leaves the logs in DIR/logs")
    click.echo(f"All {len(outcome.members)} members match, byte for byte, after {outcome.makespan_s:.0f} s.")


def _verdicts(outcome: Outcome) -> RenderableType:
    rows = []
    for member in outcome.members:
        job = member.job
        verdict = f"stdout and {member.files} files are identical"
        if job.state != "completed" or member.differences:
            verdict = job.reason or f"DIFFERENT: {', '.join(member.differences)}"
        route = " > ".join("+".join(incarnation.sites) for incarnation in job.incarnations)
        rows.append((job.member, job.ranks, views.state(job), len(job.checkpoints), route, verdict))
    return views.table(("MEMBER", "RANKS", "STATE", "CHECKPOINTS", "RAN ON", "AGAINST AN UNINTERRUPTED RUN"), rows)
