"""Gives a standby the commits that it has waited through, and requires it to end up as a fresh load would."""

import math
from collections.abc import Mapping

from tests.simulation.breach import require
from towline.coordinator.standby import Standby
from towline.coordinator.state.table import Table
from towline.coordinator.state.tables import Tables


async def follow(standby: Standby, versions: list[Mapping[str, bytes]]) -> None:
    """Every other commit comes a record at a time and backwards, since etcd applies a large one in parts."""
    for number, (before, after) in enumerate(zip([{}, *versions], versions, strict=False)):
        changes: dict[str, bytes | None] = {key: value for key, value in after.items() if before.get(key) != value}
        changes |= {key: None for key in before if key not in after}
        for part in [{key: changes[key]} for key in reversed(changes)] if number % 2 else [changes]:
            await standby.absorb(part)
    if len(versions) > 1:
        standby.tables.begin_term(math.inf)
        warm, cold = contents(standby.tables), contents(Tables(versions[-1]))
        differing = [name for name in cold if warm[name] != cold[name]]
        require(not differing, f"a standby's {differing} are not what is stored")


def contents(tables: Tables) -> dict[str, object]:
    """The rows, and all that is derived from them."""
    archive, catalog = tables.archive, tables.catalog
    return {
        **{name: dict(table) for name, table in vars(tables).items() if isinstance(table, Table)},
        "meta": tables.meta,
        "index": vars(tables.index),
        "catalog": ({name: tables.jobs[name] for name in catalog.all.above(0)}, catalog._members),
        "archive": (len(archive), +archive.outcomes, archive._untidy, archive.roots.others),
        "archived roots": {(*group.sites, group.is_lost): sorted(group.roots()) for group in archive.roots.groups()},
    }
