"""Jobs, sites and pilots, laid out for a person. Users' text is always wrapped in Text, so it is never markup."""

import collections
import itertools
import statistics
import sys
import time
from collections.abc import Collection, Sequence

from msgspec.structs import replace
from rich.console import Console, Group, RenderableType
from rich.padding import Padding
from rich.table import Table
from rich.text import Text

from towline.cli import progress_views
from towline.cli.common import as_ranges, harmless, placement
from towline.cli.progress_views import span as span
from towline.protocol.api import PilotStatus, SiteStatus
from towline.protocol.base import JobId
from towline.protocol.ensembles import by_submission, summarise
from towline.protocol.jobs import ENDED, Cells, JobState, JobStatus, ProgramSize, StoryLine
from towline.protocol.lags import mean_lost_s
from towline.protocol.legs import Legs
from towline.protocol.networks import TCP
from towline.protocol.reasons import in_one_line

_LOOKS: dict[JobState, tuple[str, str]] = {
    "completed": ("#", "green"),
    "running": (">", "cyan"),
    "starting": ("+", "blue"),
    "paused": ("~", "yellow"),
    "queued": (".", "dim"),
    "failed": ("X", "bold red"),
    "cancelled": ("-", "magenta"),
}
_MOST_ROWS = 30  # beyond this, arrays are shown as one block each
_MEMBERS_PER_LINE = 50
_MOST_REASONS = _MOST_BEHIND = 5
_LEAST_WIDTH = {"RANKS": 100, "SAVED": 120, "MOVES": 100, "LAST OUTPUT": 140}  # of a terminal that gets the column


def console() -> Console:
    return Console(width=None if sys.stdout.isatty() else 200)


def plain(text: str, style: str = "") -> Text:
    return Text(harmless(text), style)


def size(count_bytes: float) -> str:
    power = min(5, (len(str(int(count_bytes))) - 1) // 3)
    return f"{count_bytes / 1000**power:.{1 if power else 0}f} {('B', 'kB', 'MB', 'GB', 'TB', 'PB')[power]}"


def table(headers: Sequence[str], rows: Sequence[Sequence[object]]) -> Table:
    grid = Table(*headers, box=None, pad_edge=False, header_style="bold", show_header=any(headers))
    for row in rows:
        grid.add_row(*(cell if isinstance(cell, Text) else plain(str(cell)) for cell in row))
    return grid


def state(job: JobStatus) -> Text:
    return Text(job.state, _LOOKS[job.state][1])


def where(job: JobStatus) -> str:
    if not job.incarnations or job.state in {*ENDED, "queued"}:
        return ""
    return placement(job.incarnations[-1].sites) + (f", {job.slowdown:.3g} times slower" if job.slowdown else "")


def job_list(jobs: Sequence[JobStatus], *, every_row: bool = False, named: Collection[JobId] = ()) -> RenderableType:
    """Unless `every_row`, a chain has one row: see `Legs`."""
    legs = Legs(jobs, named)
    submissions = by_submission(legs.firsts)

    def rows_of(firsts: Sequence[JobStatus]) -> Table:
        return _rows(list({job.id: job for first in firsts for job in legs.rows_of(first)}.values()), legs)

    if every_row or len(legs.firsts) <= _MOST_ROWS:
        going = [members for members in submissions if len(members) > 1 and any(map(legs.goes_on, members))]
        sums = (
            Group(plain(f"{_title(members, legs)}: ") + _tally(members, legs), *_behind(members, legs))
            for members in going
        )
        each_job = sorted((job for job in jobs if not job.is_removed), key=lambda job: int(job.id))
        return Group(_rows(each_job, legs) if every_row else rows_of(legs.firsts), *sums)
    blocks: list[RenderableType] = []
    singles = list[JobStatus]()
    for members in submissions:
        if len(members) > 1:
            blocks += [_array(members, legs), Text()]
        else:
            singles += members
    if singles:
        blocks.append(rows_of(singles))
    legend = Text("  ").join(Text(f"{mark} {name}", style) for name, (mark, style) in _LOOKS.items())
    return Group(*blocks, legend)


def _rows(jobs: Sequence[JobStatus], legs: Legs) -> Table:
    headers = (
        "ID",
        "NAME",
        "MEMBER",
        "LEG",
        "STATE",
        "RANKS",
        "AGE",
        "WORK",
        "LOST",
        "MOVES",
        "SAVED",
        "LAST OUTPUT",
        "WHERE OR WHY",
    )
    rows = [
        (
            job.id,
            job.name,
            "" if (member := legs.first_of(job).member) is None else member,
            legs.number_of(job) or "",
            state(job),
            job.ranks,
            span(job.spent.age_s) if job.spent else "",
            span(job.spent.work_s) if job.spent else "",
            progress_views.lost_in_short(job.spent) if job.spent else "",
            job.moves,
            job.checkpoints[-1].number if job.checkpoints else "",
            progress_views.last_output(job, 30),
            in_one_line(job.reason or where(job)),
        )
        for job in jobs
    ]
    width, has_legs = console().width, any(map(legs.number_of, jobs))
    fits = [width >= _LEAST_WIDTH.get(header, 0) and (has_legs or header != "LEG") for header in headers]
    return table([*itertools.compress(headers, fits)], [[*itertools.compress(row, fits)] for row in rows])


def _behind(members: Sequence[JobStatus], legs: Legs) -> list[RenderableType]:
    if not (found := summarise(members, time.time(), legs).behind):
        return []
    by_id = {(job := legs.present(first)).id: replace(job, member=first.member) for first in members}
    rows = [progress_views.lag_cells(lag, by_id[lag.job]) for lag in found[:_MOST_BEHIND]]
    title = f"  {len(found)} behind or standing still" + f"; the first {_MOST_BEHIND}" * (len(found) > _MOST_BEHIND)
    grid = table(("ID", "MEMBER", "BEHIND", "LOST", "NOW", "LAST OUTPUT"), rows)
    return [Text(f"{title}:", "yellow"), Padding.indent(grid, 4)]


def _title(jobs: Sequence[JobStatus], legs: Legs) -> str:
    first = jobs[0]
    count = first.ranks or legs.present(first).ranks  # a removed job has none
    ranks = f"{count} rank{'s' * (count > 1)}"
    return f"Jobs {as_ranges(job.id for job in jobs)}: {first.name} ({first.user}), {ranks} each"


def _tally(jobs: Sequence[JobStatus], legs: Legs) -> Text:
    ensemble = summarise(jobs, time.time(), legs)
    counts = [Text(f"{count} {name}", look[1]) for name, look in _LOOKS.items() if (count := ensemble.counts.get(name))]
    unknown = "; its end is not known" if "running" in ensemble.counts else ""
    return Text(", ").join(counts) + Text(_estimate(ensemble.ends_in_s, "; should end") or unknown)


def _estimate(ends_in_s: float | None, lead_in: str) -> str:
    return (
        "" if ends_in_s is None else f"{lead_in} in about {span(ends_in_s)}, at {_clock(time.time() + ends_in_s)[:-3]}"
    )


def _array(jobs: Sequence[JobStatus], legs: Legs) -> RenderableType:
    lines = [plain(_title(jobs, legs), "bold"), Text("  ") + _tally(jobs, legs)]
    behind, at_legs, jobs = _behind(jobs, legs), list(map(legs.reached, jobs)), list(map(legs.present, jobs))
    if any(numbers := collections.Counter(map(legs.number_of, at_legs))):
        numbers[1] += numbers.pop(0, 0)
        lines.append(Text("  " + ", ".join(f"{count} at leg {leg}" for leg, count in sorted((+numbers).items()))))
    for start in range(0, len(jobs), _MEMBERS_PER_LINE):
        line = Text(f"  {jobs[start].id:>5}")
        for index, job in enumerate(jobs[start : start + _MEMBERS_PER_LINE]):
            line.append(" " * (index % 10 == 0) + _LOOKS[job.state][0], _LOOKS[job.state][1])
        lines.append(line)
    reasons = collections.defaultdict(list)
    for job in sorted(jobs, key=lambda job: (job.state != "failed", job.state != "paused", job.state != "queued")):
        if reason := in_one_line(job.reason or where(job)):
            reasons[f"{job.state}: {reason}"].append(job.id)
    for reason, ids in itertools.islice(reasons.items(), _MOST_REASONS):
        these = as_ranges(ids)
        lines.append(plain(f"  {these if len(these) < 30 else f'{len(ids)} jobs'} {reason}"))
    sound = [leg for leg, job in zip(at_legs, jobs, strict=True) if job.state not in ("failed", "cancelled")]
    works_s = sorted(leg.spent.work_s for leg in sound if leg.spent)
    if any(works_s):
        median = span(statistics.median_high(works_s))
        lines.append(Text(f"  work done: {span(works_s[0])} to {span(works_s[-1])}, with a median of {median}"))
    if losses := progress_views.losses(mean_lost_s(sound)):
        lines.append(Text(f"  mean time lost: {', '.join(losses)}"))
    return Group(*lines, *behind)


def _cell_size(cells: Cells) -> str:
    sizes = " or ".join(map(str, sorted(set(cells.most_ranks))))
    return f"of up to {sizes} rank{'s' * (sizes != '1')}" + ", each kept on one node" * cells.are_whole


def _program_size(program: ProgramSize) -> str:
    memory = f" and {size(program.memory_bytes)}" if program.memory_bytes else ""
    return f"{program.ranks} rank{'s' * (program.ranks > 1)} of {program.cores} core{'s' * (program.cores > 1)}{memory}"


def job_details(job: JobStatus) -> RenderableType:
    rows: list[tuple[str, object]] = [
        ("Job", f"{job.id}: {job.name}" + ("" if job.member is None else f", member {job.member}") + f" ({job.user})"),
        ("State", state(job) + plain(f": {job.reason}" if job.reason else "")),
        ("Ranks", f"{job.ranks}" + (f" on {where(job)}" if where(job) else "")),
        *((f"Program {number}", _program_size(each)) for number, each in enumerate(job.sizes, 1)),
        *([("Cells", _cell_size(job.cells))] if job.cells and job.ranks > 1 else []),
        ("Submitted", _clock(job.submitted_at)),
    ]
    if job.ended_at:
        rows.append(("Ended", f"{_clock(job.ended_at)}, after {span(job.ended_at - job.submitted_at)}"))
    if spent := job.spent:
        now = f"; now {progress_views.present(spent)}" if spent.now else ""
        rows.append(("Work done", f"{span(spent.work_s)} of its age of {span(spent.age_s)}{now}"))
        rows.append(("Time lost", ", ".join(progress_views.losses(spent.lost_s)) or "next to none"))
    if job.last_output:
        rows.append(("Last output", progress_views.last_output(job)))
    if estimate := _estimate(summarise([job], time.time()).ends_in_s, "Should end"):
        rows.append(("Estimate", estimate))
    if job.checkpoints:
        rows.append(("Checkpoint", f"{job.checkpoints[-1].number}, at {' and '.join(job.checkpoints[-1].sites)}"))
    if job.snapshot:
        rows.append(("Stored at", " and ".join(sorted(job.snapshot.sites)) or "no site"))
    for each in job.incarnations[-10:]:
        origin = "the start" if each.resumed_from is None else f"checkpoint {each.resumed_from}"
        network = "" if each.network == TCP else f", over {each.network}"
        rows.append((f"Epoch {each.epoch}", f"{placement(each.sites)}, from {origin}{network}"))
    return table(("", ""), rows)


def story(lines: Sequence[StoryLine]) -> Table:
    rows = [(_clock(line.at), line.epoch or "", line.kind, line.text + _figures(line)) for line in lines]
    return table(("WHEN", "EPOCH", "WHAT", ""), rows)


def _figures(line: StoryLine) -> str:
    if line.kind != "checkpointed" or not (figures := line.figures):
        return ""
    new = f" ({size(figures['written_bytes'])} new)" if figures["written_bytes"] < figures["size_bytes"] else ""
    times = f"paused {figures['pause_s']:.2f} s, counted {figures['count_s']:.2f} s later"
    return f": {size(figures['size_bytes'])}{new}, {times}"


def _site_state(site: SiteStatus) -> Text:
    if site.reachable:
        return Text("draining" if site.draining else "up", "green")
    return Text("reconnecting", "yellow") if site.awaited else Text("unreachable", "red")


def _sick(nodes: dict[str, str], most: int = 3) -> str:
    named = [f"node {host} is sick: {why}" for host, why in list(nodes.items())[:most]]
    return "; ".join(named + [f"--json names {len(nodes) - most} more"] * (len(nodes) > most))


def site_list(sites: Sequence[SiteStatus]) -> Table:
    headers = ("SITE", "STATE", "PILOTS", "QUEUED", "BUSY", "SLOT-HOURS", "GOODPUT", "STORED", "SENT", "COST", "")
    rows = [
        (
            site.name,
            _site_state(site),
            site.pilots_running,
            site.pilots_queued,
            f"{site.slots_busy}/{site.slots}",
            f"{site.granted_slot_s / 3600:,.1f}",
            f"{site.useful_slot_s / site.granted_slot_s:.2f}" if site.granted_slot_s else "",
            size(site.stored_bytes) if site.is_storage_known else "unknown",
            size(site.sent_bytes) if site.is_storage_known else "unknown",
            f"{site.cost:,.2f}" if site.cost else "",
            "; ".join(
                filter(
                    None,
                    (site.problem, _sick(site.sick_nodes), site.bottleneck, site.network and f"network {site.network}"),
                )
            ),
        )
        for site in sites
    ]
    return table(headers, rows)


def pilot_list(pilots: Sequence[PilotStatus]) -> Table:
    now = time.time()
    rows = [
        (
            pilot.id,
            pilot.site,
            pilot.state,
            pilot.nodes,
            pilot.slots,
            span((pilot.ended_at or now) - (pilot.started_at or pilot.requested_at)),
            span(pilot.deadline_at - now) if pilot.deadline_at and pilot.state == "running" else "",
            as_ranges(pilot.jobs),
            "; ".join(filter(None, (pilot.reason, _sick(pilot.sick_nodes)))),
        )
        for pilot in pilots
    ]
    return table(("PILOT", "SITE", "STATE", "NODES", "SLOTS", "FOR", "LEFT", "JOBS", "WHY"), rows)


def _clock(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time))
