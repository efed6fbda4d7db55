"""Gives each node its ranks, keeping ranks that talk much to each other at one site and on one node."""

import heapq

from towline.scheduler.components import Components
from towline.scheduler.events import Share
from towline.scheduler.jobs import Gang

Pairs = list[tuple[int, int, int]]


def shares(gang: Gang, rank_count: int, pairs: Pairs, components: Components | None = None) -> list[Share]:
    """The node with rank 0 comes first."""
    pairs = [(a, b, size) for a, b, size in pairs if a != b and 0 <= a < rank_count and 0 <= b < rank_count]
    if len(gang.sites) > 1 and components and (whole := components.share_out(gang.sites)):
        by_site = [whole[site] for site in gang.sites]
    else:
        by_site = _divide(list(range(rank_count)), list(gang.sites.values()), pairs)
    result = []
    for site, site_ranks in zip(gang.sites, by_site, strict=True):
        parts = [(node, count) for node, count in gang.parts if node.pilot.site is site]
        by_node = _divide(site_ranks, [count for _, count in parts], pairs)
        result += [Share(node.pilot.id, node.index, ranks) for (node, _), ranks in zip(parts, by_node, strict=True)]
    return sorted(result, key=lambda share: share.ranks[0])


def _divide(ranks: list[int], sizes: list[int], pairs: Pairs) -> list[list[int]]:
    """Blocks of consecutive ranks, which suit most models, unless growing groups along heavy pairs cuts less."""
    blocks, start = [], 0
    for size in sizes:
        blocks.append(ranks[start : start + size])
        start += size
    if len(sizes) == 1 or not pairs:
        return blocks
    return min(blocks, _grow(ranks, sizes, pairs), key=lambda groups: _crossing_weight(groups, pairs))


def _grow(ranks: list[int], sizes: list[int], pairs: Pairs) -> list[list[int]]:
    neighbours: dict[int, list[tuple[int, int]]] = {}
    for one, other, weight in pairs:
        neighbours.setdefault(one, []).append((other, weight))
        neighbours.setdefault(other, []).append((one, weight))
    left = dict.fromkeys(ranks)
    groups = []
    for size in sizes:
        group: list[int] = []
        pull: dict[int, int] = {}
        frontier: list[tuple[int, int]] = []
        while len(group) < size:
            rank = heapq.heappop(frontier)[1] if frontier else next(iter(left))
            if rank not in left:
                continue
            del left[rank]
            group.append(rank)
            for other, weight in neighbours.get(rank, ()):
                if other in left:
                    pull[other] = pull.get(other, 0) + weight
                    heapq.heappush(frontier, (-pull[other], other))
        groups.append(sorted(group))
    return groups


def _crossing_weight(groups: list[list[int]], pairs: Pairs) -> int:
    home = {rank: index for index, group in enumerate(groups) for rank in group}
    return sum(weight for one, other, weight in pairs if home.get(one) != home.get(other))
