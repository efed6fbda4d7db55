"""Finds the components of a coupled model in its traffic, so that a job which spans sites is split between them.

Within a component, neighbours wait for each other at every exchange, so one such pair across a link slows all of them.
Components meet only now and then, which shows in pairs that are light for both of their ranks.
A pair's weight counts how often its ranks wait for each other, and to a lesser degree their bytes.
"""

from dataclasses import dataclass
from typing import TypeVar

LIGHT = 0.2  # a light pair has less than this share of the weight of either rank's heaviest
MOST_COMPONENTS = 16  # with more, the traffic shows no coupled model
Place = TypeVar("Place")


@dataclass(frozen=True)
class Components:
    groups: list[list[int]]  # of ranks, the largest first
    coupling_share: float  # how often they meet, for each exchange within one

    def share_out(self, room: dict[Place, int]) -> dict[Place, list[int]] | None:
        """The ranks for each place, with every component whole. None if they do not fit so."""
        left, ranks = dict(room), dict[Place, list[int]]()
        for group in self.groups:
            if not (fitting := [place for place in left if left[place] >= len(group)]):
                return None
            place = min(fitting, key=left.__getitem__)
            left[place] -= len(group)
            ranks.setdefault(place, []).extend(group)
        return ranks


def components_of(rank_count: int, pairs: list[tuple[int, int, int]]) -> Components | None:
    """`pairs` are (rank, rank, weight). None if the ranks all hang together."""
    pairs = [(a, b, size) for a, b, size in pairs if size and a != b and 0 <= a < rank_count and 0 <= b < rank_count]
    heaviest = [0] * rank_count
    for one, other, size in pairs:
        heaviest[one], heaviest[other] = max(heaviest[one], size), max(heaviest[other], size)
    weighed = [(one, other, size / min(heaviest[one], heaviest[other])) for one, other, size in pairs]
    group_of = [[rank] for rank in range(rank_count)]
    for one, other, weight in weighed:
        if weight >= LIGHT and group_of[one] is not group_of[other]:
            small, large = sorted((group_of[one], group_of[other]), key=len)
            large += small
            for rank in small:
                group_of[rank] = large
    groups = sorted((sorted(group) for rank, group in enumerate(group_of) if group[0] == rank), key=len, reverse=True)
    if not (pairs and 1 < len(groups) <= MOST_COMPONENTS):
        return None
    # Only each rank's heaviest pairs are reported, so the coupling may be missing from them.
    crossing = (weight for one, other, weight in weighed if group_of[one] is not group_of[other])
    return Components(groups, max(crossing, default=LIGHT / 2))
