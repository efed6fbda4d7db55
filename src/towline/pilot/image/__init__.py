"""Process images: starts a node's ranks, saves their processes at a cut, and rebuilds them elsewhere."""

from towline.pilot.image.processes import Processes

__all__ = ["Processes"]
