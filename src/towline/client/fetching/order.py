"""Says when a job made each change of a plan, so that all its places can get them in that order.

A driver may wait for any change, and then read what the job had done before it. So a name comes when it had its final
content, no sooner than the folders above it, and a folder that was moved into its place comes with all that it held.
"""

import os
import sys
from collections.abc import Callable
from dataclasses import dataclass, field

from towline.client.fetching.plan import Plan, Planner
from towline.store.tree import Directory, Tree, parents_of

LAST_NS = sys.maxsize  # for a removal whose time is not known: a lock had better go late than early


@dataclass
class Order:
    """By real path."""

    comes_ns: dict[bytes, int] = field(default_factory=dict)
    goes_ns: dict[bytes, int] = field(default_factory=dict)


def order_of(inputs: Tree, output: Tree, planner: Planner, plan: Plan, in_job: Callable[[bytes], bytes]) -> Order:
    """`in_job` gives the path that the job had for a real one."""
    order, removed_ns = Order(), output.sights.removed if output.sights else {}

    def inherited_ns(real: bytes) -> int:
        """When an earlier job changed the path, if one has."""
        return history.writes[-1].at_ns if (history := inputs.history.get(in_job(real))) else 0

    for real, item in planner.wanted.items():
        own_ns = item.placed_ns
        if not (own_ns or isinstance(item.entry, Directory)):
            own_ns = (inherited_ns(real) if output.placed_ns else 0) or item.entry.mtime_ns
        order.comes_ns[real] = max(own_ns, order.comes_ns.get(os.path.dirname(real), 0))
    for real in reversed(plan.removals):  # parents first
        known = (removed_ns[path] for path in map(in_job, (real, *parents_of(real))) if path in removed_ns)
        history = inputs.history.get(in_job(real))
        was_gone = history is not None and history.writes[-1].is_removal
        goes_ns, parent = inherited_ns(real) if was_gone else next(known, LAST_NS), os.path.dirname(real)
        if parent in planner.wanted and not isinstance(planner.wanted[parent].entry, Directory):
            goes_ns = min(goes_ns, order.comes_ns[parent] - 1)  # it is in the way
        order.goes_ns[real] = min(goes_ns, order.goes_ns.get(parent, LAST_NS))
    return order
