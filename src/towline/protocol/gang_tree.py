"""The shape in which a gang's nodes are connected. Every node works it out alike from the launch."""

from collections.abc import Sequence

FAN_OUT = 16


class GangTree:
    """A tree over the indexes of `Launch.nodes`, with the lead at the root and one subtree for each site.

    So only one edge joins another site to the lead's, and a parent's index is always below its children's.
    """

    def __init__(self, sites: Sequence[str], fan_out: int = FAN_OUT) -> None:
        self.parents: list[int | None] = []
        self.children: list[list[int]] = [[] for _ in sites]
        earlier_at: dict[str, list[int]] = {}
        for node, site in enumerate(sites):
            earlier = earlier_at.setdefault(site, [])
            parent = earlier[(len(earlier) - 1) // fan_out] if earlier else 0
            earlier.append(node)
            self.parents.append(parent if node else None)
            if node:
                self.children[parent].append(node)

    def subtree(self, node: int) -> list[int]:
        """The node and all below it."""
        nodes = [node]
        for each in nodes:
            nodes += self.children[each]
        return nodes
