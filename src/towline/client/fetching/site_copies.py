"""A site's copy of a dataset serves every user's jobs, so no fetch takes it from its place."""

import os
from collections.abc import Iterable
from pathlib import Path

from towline.client.fetching.plan import Plan
from towline.protocol.base import Refusal


def refuse_to_move(copies: Iterable[str], plan: Plan, root: bytes) -> None:
    """`copies` are the datasets' directories, at any site. `root` is the directory that the plan is for."""
    names = (*plan.removals, *(link.path for link in plan.links), *(name for step in plan.files for name in step.names))
    replaced, folders = set(names), {directory.path for directory in plan.directories}
    for copy in filter(os.path.isdir, copies):
        for real in sorted(_way_to(Path(copy))):
            if real in replaced or (real in folders and os.path.islink(real)):
                raise Refusal(
                    f"the job has removed or replaced {os.fsdecode(real)}, and that would take a site's copy of a"
                    f" dataset from {copy}. {os.fsdecode(root)} was left alone. Fetch the job to another directory"
                )


def _way_to(copy: Path) -> set[bytes]:
    """The folders and links by which it is reached, and itself."""
    paths = (each for top in (copy, copy.resolve()) for each in (top, *top.parents))
    return {bytes(each.parent.resolve() / each.name) for each in paths}
