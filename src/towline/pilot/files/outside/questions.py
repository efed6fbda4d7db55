"""Asks all other nodes for something. Only one that has it answers, and it does so before it reports as settled."""

import itertools

from msgspec.structs import replace

from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.replica.changes import Found, SoughtInCell, SoughtInMemory


class Questions:
    def __init__(self, exchange: Exchange) -> None:
        self._exchange, self._numbers = exchange, itertools.count()
        self._answers: dict[int, dict[bytes, int]] = {}  # for each open question

    async def ask(self, sought: SoughtInMemory | SoughtInCell) -> dict[bytes, int]:
        answers = self._answers[number := next(self._numbers)] = dict[bytes, int]()
        try:
            self._exchange.flush(replace(sought, question=number))
            await self._exchange.settle()
        finally:
            del self._answers[number]
        return answers

    def answer(self, sought: SoughtInMemory | SoughtInCell, origin: int, sizes_bytes: dict[bytes, int]) -> None:
        self._exchange.flush(Found(0, origin, sought.question, sizes_bytes))

    def on_found(self, found: Found) -> None:
        if found.asker == self._exchange.node and found.question in self._answers:
            self._answers[found.question] |= found.sizes_bytes
