"""The launched steps that wait for slots, in the order of their launch. It touches nothing.

Steps of one *shape* ask for the same slots. If the first of a shape does not fit, none does, so only that is tried.
"""

from collections import OrderedDict

import msgspec

from towline.protocol.steps import StepRequest


def _shape_of(request: StepRequest) -> bytes:
    """All that `slots.choose_slots` looks at."""
    return msgspec.msgpack.encode((request.layouts, request.overlaps, request.overcommits))


class StepQueue:
    """Steps go by their numbers."""

    def __init__(self) -> None:
        self._shapes: dict[int, bytes] = {}
        self._by_shape: dict[bytes, OrderedDict[int, None]] = {}

    def __len__(self) -> int:
        return len(self._shapes)

    def __contains__(self, number: int) -> bool:
        return number in self._shapes

    def add(self, number: int, request: StepRequest) -> None:
        shape = self._shapes[number] = _shape_of(request)
        self._by_shape.setdefault(shape, OrderedDict())[number] = None

    def discard(self, number: int) -> None:
        if shape := self._shapes.pop(number, None):
            del self._by_shape[shape][number]
            if not self._by_shape[shape]:
                del self._by_shape[shape]

    def firsts(self) -> list[int]:
        """One of each shape."""
        return sorted(next(iter(numbers)) for numbers in self._by_shape.values())
