"""Finding the processes that one has started, with nothing installed."""

import contextlib
from pathlib import Path


def children(pid):
    with contextlib.suppress(OSError):
        return [int(word) for path in Path(f"/proc/{pid}/task").glob("*/children") for word in path.read_text().split()]
    return []


def family(pid):
    """It, and then all its descendants."""
    return [pid, *(each for child in children(pid) for each in family(child))]
