"""Checks that a store server, once it has served a term or an epoch, serves no older one while its disk lasts."""

from collections.abc import Iterator

from tests.simulation.breach import require
from towline.protocol.store import (
    BeginCollection,
    CheckRoots,
    Claim,
    HandOver,
    MakeDurable,
    MarkRoots,
    OpenPacks,
    Put,
    Request,
    Sweep,
)


def _standings(request: Request) -> Iterator[tuple[str, int]]:
    if isinstance(request, MakeDurable | BeginCollection | MarkRoots | Sweep | CheckRoots):
        yield "term", request.leader.term
    elif isinstance(request, Claim | Put | OpenPacks | HandOver) and request.hold and request.hold.epoch:
        yield f"job {request.hold.name}'s epoch", request.hold.epoch


class Fencing:
    def __init__(self, server: str) -> None:
        self._server = server
        self._served: dict[str, int] = {}

    def arrived(self, request: Request) -> str | None:
        """Why it must not be served. One that is overtaken only while it is under way may be."""
        for name, number in _standings(request):
            if number < self._served.get(name, 0):
                return f"{name} {number} after {self._served[name]}"
        return None

    def served(self, request: Request, staleness: str | None) -> None:
        require(not staleness, f"{self._server} served {staleness}")
        for name, number in _standings(request):
            self._served[name] = max(number, self._served.get(name, 0))
