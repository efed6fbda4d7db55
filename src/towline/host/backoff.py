"""How long to wait before trying again."""

from collections.abc import Iterator

FIRST_WAIT_S = 0.02


def growing_waits(longest_s: float = 1.0, growth: float = 1.5) -> Iterator[float]:
    """Short at first, for something that is only just starting; never longer than `longest_s`."""
    wait_s = FIRST_WAIT_S
    while True:
        yield min(wait_s, longest_s)
        wait_s = min(growth * wait_s, longest_s)
