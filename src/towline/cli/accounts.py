"""`towline usage`."""

import csv
import datetime
import sys
from collections import defaultdict

import click

from towline.cli.common import connect, harmless, json_option, note, print_json

_KEYS = ("user", "project", "site")


def _keys(_: click.Context, __: click.Parameter, text: str) -> list[str]:
    keys = list(dict.fromkeys(key.strip() for key in text.split(",")))
    if not set(keys) <= set(_KEYS):
        raise click.BadParameter(f"choose from {', '.join(_KEYS)}, with commas between")
    return keys


@click.command()
@click.option("--by", "keys", default=",".join(_KEYS), callback=_keys, metavar="user,project,site", help="The rows.")
@click.option("--since", type=click.DateTime(["%Y-%m-%d"]), metavar="DATE", help="From this day in UTC, as 2027-01-31.")
@json_option
@click.option("--csv", "as_csv", is_flag=True, help="Print CSV.")
def usage(keys: list[str], since: datetime.datetime | None, as_json: bool, as_csv: bool) -> None:
    """Show the slot-hours that your jobs have held. An admin sees everyone's."""
    if as_json and as_csv:
        raise click.UsageError("Give --json or --csv, not both.")
    totals: dict[tuple[str, ...], float] = defaultdict(float)
    with connect() as client:
        for row in client.usage(since and since.date()):
            totals[tuple(getattr(row, key) for key in keys)] += row.slot_hours
    rows = sorted(totals.items())
    if as_json:
        print_json([{**dict(zip(keys, names, strict=True)), "slot_hours": hours} for names, hours in rows])
    elif as_csv:
        csv.writer(sys.stdout, lineterminator="\n").writerows(
            [[*keys, "slot_hours"], *([*names, f"{hours:.6f}"] for names, hours in rows)]
        )
    elif rows:
        lines = [[*map(str.upper, keys), "SLOT-HOURS"]]
        lines += [[*(harmless(name) or "-" for name in names), f"{hours:,.3f}"] for names, hours in rows]
        widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
        for *names, figure in lines:
            click.echo("  ".join([*map(str.ljust, names, widths), figure.rjust(widths[-1])]))
    else:
        note("no job has held a slot" + " since then" * bool(since))
