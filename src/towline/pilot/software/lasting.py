"""Works an answer out once for all of a node's ranks, which ask the same questions at the same moment."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

_MOST_QUESTIONS = 4000
_Answer = TypeVar("_Answer")


class LastingAnswers(Generic[_Answer]):
    def __init__(self) -> None:
        self._first_tries: dict[Hashable, asyncio.Event] = {}  # each is set once it has ended
        self._answers: dict[Hashable, _Answer] = {}

    async def get(self, question: Hashable, work: Callable[[], Awaitable[tuple[_Answer, bool]]]) -> _Answer:
        """`work` also says whether its answer can never change. If it can, each caller works out its own."""
        if first_try := self._first_tries.get(question):
            await first_try.wait()
        elif len(self._first_tries) < _MOST_QUESTIONS:
            first_try = self._first_tries[question] = asyncio.Event()
        if question in self._answers:
            return self._answers[question]
        try:
            answer, is_lasting = await work()
            if is_lasting and first_try:
                self._answers[question] = answer
            return answer
        finally:
            if first_try:
                first_try.set()
