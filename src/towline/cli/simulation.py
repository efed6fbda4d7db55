"""`towline simulate`."""

from pathlib import Path

import click

from towline.cli.common import json_option, note, print_json
from towline.protocol.base import Refusal
from towline.sim import simulate as simulator
from towline.sim.trace import TraceError, load_trace
from towline.web.page import render_page


@click.command()
@click.argument("trace", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--seed", type=int, help="Repeat the trace with other luck.")
@click.option("--policy", type=click.Choice(list(simulator.POLICIES)), default="towline", show_default=True)
@click.option("--timeline", type=click.Path(dir_okay=False, path_type=Path), help="Also draw the run, as an HTML file.")
@json_option
def simulate(trace: Path, seed: int | None, policy: simulator.PolicyName, timeline: Path | None, as_json: bool) -> None:
    """Run the real scheduler against a capacity trace, on a simulated clock."""
    try:
        outcome = simulator.simulate(load_trace(trace), seed, policy, timeline=timeline is not None)
    except TraceError as error:
        raise Refusal(str(error)) from None
    summary = outcome.summary
    if as_json:
        print_json(summary)
    else:
        from towline.cli import views

        ends = f"{summary.completed} completed, {summary.failed} failed, {summary.cancelled} cancelled"
        rows = [
            ("Makespan", views.span(summary.makespan_s)),
            ("Mean completion", views.span(summary.mean_completion_s)),
            ("Goodput", f"{summary.goodput:.3f}"),
            ("Members", f"{ends}, {summary.unfinished} unfinished"),
            ("Pool slot-hours", f"{summary.pool_slot_hours:,.0f}"),
            ("Sent between sites", views.size(summary.wan_bytes)),
            ("Pilot requests", f"{summary.pilot_requests:,}"),
        ]
        views.console().print(views.table(("", ""), rows))
    if timeline:
        timeline.write_text(render_page(outcome.timeline), encoding="utf-8")
    if wrong := outcome.ended_wrongly:
        note(f"this run does not count: {len(wrong)} members, such as {wrong[0]}, did not end as the trace requires")
        raise SystemExit(1)
