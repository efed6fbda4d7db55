"""Which nodes of a wide job are joined by trunks, and which way an envelope takes. Every node works out the same.

A trunk carries envelopes one way. Each node has one to a partner at every other site, and `degree` to nodes of its own.
Those form a de Bruijn graph: the site's node i leads to the nodes from i * degree on, counted round the site. So k hops
reach degree ** k nodes. An envelope crosses between sites first, so that it waits for a slow link at its own node.
"""

from collections.abc import Sequence


class TrunkMap:
    def __init__(self, sites: Sequence[Sequence[int]], degree: int) -> None:
        """`sites` holds the nodes of each site. `degree` is at least 2."""
        self._sites, self._degree = sites, degree
        self._places = {node: (site, index) for site in sites for index, node in enumerate(site)}

    def neighbours(self, node: int) -> list[int]:
        """The nodes to which it has trunks, beginning with those of its own site."""
        own, index = self._places[node]
        near = dict.fromkeys(own[(index * self._degree + step) % len(own)] for step in range(self._degree))
        return [each for each in near if each != node] + [
            site[index % len(site)] for site in self._sites if site is not own
        ]

    def next_hop(self, node: int, target: int) -> int:
        (own, index), (site, goal) = self._places[node], self._places[target]
        if site is not own:
            return site[index % len(site)]
        beyond = 1  # how many nodes the remaining hops reach from each neighbour
        while (step := (goal - index * self._degree * beyond) % len(own) // beyond) >= self._degree:
            beyond *= self._degree
        return own[(index * self._degree + step) % len(own)]

    def path(self, node: int, target: int) -> list[int]:
        """With `node`, and without `target`."""
        return [] if node == target else [node, *self.path(self.next_hop(node, target), target)]

    def detour(self, node: int, target: int) -> int:
        """A first hop whose way passes none of the nodes that the usual ways there and back do, or as few as can be."""
        usual = self.next_hop(node, target)
        avoided = {*self.path(node, target), *self.path(target, node)}
        return min(
            self.neighbours(node), key=lambda hop: (len(avoided.intersection(self.path(hop, target))), hop == usual)
        )
