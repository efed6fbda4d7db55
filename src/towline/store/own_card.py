"""Tells whether a node's own network card is what holds its write back.

The kernel counts the bytes of each socket that wait for the card. They pile up only if the card is the narrowest part
of the way. More requests would then only share it, each holding a place at a server and making its chunks late.
"""

import asyncio
from collections import deque
from collections.abc import Callable

_LOOK_S, _LOOKS = 0.025, 4


class OwnCard:
    def __init__(self, has_backlog: Callable[[], bool], on_room: Callable[[], None]) -> None:
        self._has_backlog, self._on_room = has_backlog, on_room
        self._looks = deque[bool](maxlen=_LOOKS)
        self._timer: asyncio.TimerHandle | None = None
        self.has_been_full = False  # at all of a few looks in a row

    @property
    def is_full(self) -> bool:
        return sum(self._looks) >= _LOOKS - 1

    def watch(self, is_wanted: bool) -> None:
        if is_wanted and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(_LOOK_S, self._look)
        elif self._timer and not is_wanted:
            self._timer.cancel()
            self._timer = None
            self._looks.clear()

    def _look(self) -> None:
        was_full, self._timer = self.is_full, None
        self._looks.append(self._has_backlog())
        self.has_been_full |= sum(self._looks) == _LOOKS
        self.watch(True)
        if was_full and not self.is_full:
            self._on_room()
