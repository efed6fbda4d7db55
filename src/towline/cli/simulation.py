"""`towline simulate`."""

from pathlib import Path

import click

from towline.cli.common import json_option, note, print_json
from towline.protocol.base import Refusal
from towline.sim import simulate as simulator
from towline.sim.limit import limit_of
from towline.sim.model.costs import Costs
from towline.sim.trace import TraceError, load_trace
from towline.web.page import render_page


@click.command()
@click.argument("trace", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--seed", type=int, help="Repeat the trace with other luck.")
@click.option("--policy", type=click.Choice(list(simulator.POLICIES)), default="towline", show_default=True)
@click.option("--timeline", type=click.Path(dir_okay=False, path_type=Path), help="Also draw the run, as an HTML file.")
@click.option("--tell-bandwidths", is_flag=True, help="State them in the deployment. By default they are learned.")
@json_option
def simulate(
    trace: Path,
    seed: int | None,
    policy: simulator.PolicyName,
    timeline: Path | None,
    tell_bandwidths: bool,
    as_json: bool,
) -> None:
    """Run the real scheduler against a capacity trace, on a simulated clock."""
    try:
        loaded = load_trace(trace)
    except TraceError as error:
        raise Refusal(str(error)) from None
    loaded.tell_bandwidths |= tell_bandwidths
    outcome = simulator.simulate(loaded, seed, policy, timeline=timeline is not None)
    summary = outcome.summary
    if limit := limit_of(loaded, loaded.seed if seed is None else seed, Costs()):
        summary.limit_s, summary.attainable_s = round(limit.limit_s, 1), round(limit.attainable_s, 1)
    if as_json:
        print_json(summary)
    else:
        _show(summary)
    if timeline:
        timeline.write_text(render_page(outcome.timeline), encoding="utf-8")
    if wrong := outcome.ended_wrongly:
        note(f"this run does not count: {len(wrong)} members, such as {wrong[0]}, did not end as the trace requires")
        raise SystemExit(1)


def _show(summary: simulator.Summary) -> None:
    from towline.cli import views

    ends = f"{summary.completed} completed, {summary.failed} failed, {summary.cancelled} cancelled"
    rows = [("Makespan", views.span(summary.makespan_s))]
    if summary.limit_s and summary.attainable_s:
        rows.append(("Limit", f"{views.span(summary.limit_s)}; attainable: about {views.span(summary.attainable_s)}"))
    rows += [
        ("Mean completion", views.span(summary.mean_completion_s)),
        ("Goodput", f"{summary.goodput:.3f}"),
        ("Members", f"{ends}, {summary.unfinished} unfinished"),
        ("Sent between sites", views.size(summary.wan_bytes)),
        ("Pool slot-hours", f"{summary.pool_slot_hours:,.0f}"),
        ("Sent from pools", views.size(summary.pool_out_bytes)),
        ("Cost", f"{summary.cost:,.2f}" if summary.cost else "none at the trace's prices"),
        ("Pilot requests", f"{summary.pilot_requests:,}"),
    ]
    views.console().print(views.table(("", ""), rows))
    lost = [
        (cause, views.span(mean_s), views.span(summary.last_lost_s[cause]))
        for cause, mean_s in summary.lost_s.items()
        if mean_s or summary.last_lost_s[cause]
    ]
    views.console().print()
    views.console().print(views.table(("TIME LOST TO", "MEAN MEMBER", "LAST MEMBERS"), lost))
