"""Which processors a job runs on, and which features it is shown. Results differ by both, so placement must not decide.

A new baseline follows from the job's sites alone, and the job's first launch fixes it. It names a vendor, unless the
job is known to compute the same on all.
"""

import functools
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from towline.host.cpu import VENDOR_PREFIX
from towline.protocol.site import UNMASKED

Flags = frozenset[str]


@dataclass(frozen=True, slots=True)
class Processors:
    """What is known of a site's nodes."""

    flags: Flags = frozenset()  # the features that all its nodes have
    vendors: Flags = frozenset()  # the vendors of any of its nodes

    @classmethod
    def of(cls, flags: Iterable[str]) -> "Processors":
        vendors = _vendors(frozenset(flags))
        return cls(frozenset(flags) - vendors, vendors)

    def with_node(self, flags: Flags, keeps_flags: bool) -> "Processors":
        node = Processors.of(flags)
        common = self.flags & node.flags if self.flags and UNMASKED not in flags else node.flags
        return Processors(self.flags if keeps_flags else common, self.vendors | node.vendors)


@functools.lru_cache(maxsize=1024)
def suits(baseline: Flags, flags: Flags) -> bool:
    """A node that cannot hide its vector instructions must have just those of the baseline."""
    return baseline <= flags and (UNMASKED not in flags or _vector(flags) <= baseline)


@functools.lru_cache(maxsize=1024)
def may_suit(baseline: Flags, site: Processors) -> bool:
    """Whether the site's nodes suit the baseline, as far as they are known."""
    wanted = Processors.of(baseline)
    has_vendor = not site.vendors or wanted.vendors <= site.vendors
    return has_vendor and (not (wanted.flags and site.flags) or suits(wanted.flags, site.flags))


def _vector(flags: Flags) -> Flags:
    return frozenset(flag for flag in flags if flag.startswith(("avx", "fma", "xop", "amx")))


def _vendors(flags: Flags) -> Flags:
    return frozenset(flag for flag in flags if flag.startswith(VENDOR_PREFIX))


def baseline_for(sites: Iterable[tuple[Processors, int]], compiled_for: Collection[str], any_vendor: bool) -> Flags:
    """The baseline that suits the most slots, given each site's processors and slots. Empty while none are known."""
    known = tuple((site, slots) for site, slots in sites if site.flags)
    return _widest_offer(tuple(each for each in known if each[0].flags.issuperset(compiled_for)) or known, any_vendor)


@functools.lru_cache(maxsize=1024)
def _widest_offer(sites: tuple[tuple[Processors, int], ...], any_vendor: bool) -> Flags:
    vendors = [] if any_vendor else sorted({vendor for site, _ in sites for vendor in site.vendors})
    offers = []
    for vendor in [frozenset([each]) for each in vendors] or [frozenset[str]()]:
        own = [site.flags for site, _ in sites if may_suit(vendor, site)]
        for floor in [frozenset[str](), *(_vector(flags) for flags in own if UNMASKED in flags)] if own else ():
            offers.append(frozenset.intersection(*(flags for flags in own if floor <= flags)) - {UNMASKED} | vendor)

    def slots_for(offer: Flags) -> float:
        """A site with both vendors is taken to have as many nodes of each."""
        suited = [(site, slots) for site, slots in sites if may_suit(offer, site)]
        return sum(slots / max(len(site.vendors) if vendors else 1, 1) for site, slots in suited)

    return max(offers, key=slots_for, default=frozenset())
