"""Long work, divided into turns so that the leader answers others in between."""

import itertools
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass
from typing import Any, TypeVar

T = TypeVar("T")
R = TypeVar("R")

Turns = Generator[None, None, T]  # the state may change at each `yield`


@dataclass
class Unfinished:
    """An answer that needs more turns. The driver calls `take_turn` again."""

    turns: Turns[Any]


def take_turn(turns: Turns[T]) -> T | Unfinished:
    try:
        next(turns)
    except StopIteration as end:
        answer: T = end.value
        return answer
    return Unfinished(turns)


def at_once(turns: Turns[T]) -> T:
    while isinstance(answer := take_turn(turns), Unfinished):
        pass
    return answer


def map_in_turns(work: Callable[[T], R | None], items: Iterable[T], per_turn: int) -> Turns[list[R]]:
    """Leaves out each None."""
    results = []
    for count, item in enumerate(list(items)):
        if count and not count % per_turn:
            yield
        if (result := work(item)) is not None:
            results.append(result)
    return results


def take_first(line: dict[T, None], count: int) -> list[T]:
    first = list(itertools.islice(line, count))
    for each in first:
        del line[each]
    return first
