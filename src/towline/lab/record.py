"""The trace's clock, and the lab's own record of what it did: a witness that owes nothing to the product."""

import asyncio
import json
import math
import time
from collections.abc import Callable
from pathlib import Path

from towline.host.clock import now_s


class Recorder:
    def __init__(self, path: Path, began_s: float | None = None) -> None:
        self._file = path.open("a", buffering=1)
        self.began_s = began_s

    def begin(self) -> None:
        self.began_s = now_s()
        self.note("began")

    @property
    def now_s(self) -> float:
        """On the trace's clock."""
        return 0.0 if self.began_s is None else now_s() - self.began_s

    def at(self, instant_s: float, action: Callable[[], object]) -> asyncio.TimerHandle | None:
        if math.isinf(instant_s):
            return None
        return asyncio.get_running_loop().call_later(max(0.0, instant_s - self.now_s), action)

    def note(self, event: str, **facts: object) -> None:
        line = {"at_s": round(self.now_s, 4), "unix_s": round(time.time(), 4), "event": event, **facts}
        self._file.write(json.dumps(line) + "\n")
