"""Lets one of a node's ranks go ahead with the questions that all of them ask.

Ranks that import the same modules run in step, so each would miss the answer that is about to be kept, and ask too.
Those that repeat a question therefore get its answer a little late. By then the first has had the next ones answered,
which they find without asking.
"""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

_LAG_S_FOR_A_RANK, _LONGEST_LAG_S = 0.001, 0.02
_Asker = TypeVar("_Asker")


class Followers(Generic[_Asker]):
    def __init__(self, ranks: int, reply: Callable[[_Asker, str], None], decide: Callable[[_Asker], None]) -> None:
        """`decide` works an answer out for that asker alone."""
        self._lag_s, self._reply, self._decide = min(ranks * _LAG_S_FOR_A_RANK, _LONGEST_LAG_S), reply, decide
        self._waiting: dict[str, list[_Asker]] = {}  # by the question's key
        self._kept: set[str] = set()  # those of these keys whose answers will not change

    def follows(self, key: str, asker: _Asker) -> bool:
        """If not, it is the first, and `on_answered` must be called for it."""
        if key in self._waiting:
            self._waiting[key].append(asker)
            return True
        self._waiting[key] = []
        return False

    def on_kept(self, key: str) -> None:
        if key in self._waiting:
            self._kept.add(key)

    def on_answered(self, key: str, answer: str) -> None:
        if key in self._kept:
            asyncio.get_running_loop().call_later(self._lag_s, self._release, key, answer)
            return
        for asker in self._waiting.pop(key):
            self._decide(asker)

    def _release(self, key: str, answer: str) -> None:
        self._kept.remove(key)
        for asker in self._waiting.pop(key):
            self._reply(asker, answer)
