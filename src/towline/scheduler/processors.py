"""Which processor features a job is shown. Libraries round differently by them, so placement must not decide.

A baseline follows from the job's sites alone, until the job's first launch fixes it.
"""

import functools
from collections.abc import Collection, Iterable

from towline.protocol.site import UNMASKED
from towline.scheduler.sites import Site

Flags = frozenset[str]


@functools.lru_cache(maxsize=1024)
def suits(baseline: Flags, flags: Flags) -> bool:
    """A node that cannot hide its vector instructions must have just those of the baseline."""
    return baseline <= flags and (UNMASKED not in flags or _vector(flags) <= baseline)


def _vector(flags: Flags) -> Flags:
    return frozenset(flag for flag in flags if flag.startswith(("avx", "fma", "xop", "amx")))


def baseline_for(sites: Iterable[Site], compiled_for: Collection[str]) -> Flags:
    """What the most slots can show. It is empty while no site's features are known."""
    known = tuple((site.cpu_flags, site.slot_limit) for site in sites if site.cpu_flags)
    return _widest_offer(tuple(site for site in known if site[0].issuperset(compiled_for)) or known)


@functools.lru_cache(maxsize=1024)
def _widest_offer(sites: tuple[tuple[Flags, int], ...]) -> Flags:
    if not sites:
        return frozenset()
    floors = [frozenset[str](), *(_vector(flags) for flags, _ in sites if UNMASKED in flags)]
    offers = [frozenset.intersection(*(flags for flags, _ in sites if floor <= flags)) - {UNMASKED} for floor in floors]
    return max(offers, key=lambda offer: sum(slots for flags, slots in sites if suits(offer, flags)))


def with_node(site: Site, flags: Flags) -> Flags:
    """What a site's nodes have in common, now that one more has been seen."""
    return site.cpu_flags & flags if site.cpu_flags and UNMASKED not in flags else flags
