"""Finds the daemons of a site that runs them in batch jobs.

Their addresses in deployment.toml are then only names, which stay the same in all messages and records. Whoever makes
the last hop is at that site, and looks the name up in its home.
"""

import asyncio
import math

from towline.host.clock import now_s
from towline.host.services import services
from towline.host.turns import Turns

_FRESH_S = 0.25
_READ_WITHIN_S = 1.0  # or the last answer is used, so that a file system that hangs holds no connection up


class Published:
    def __init__(self, turns: Turns) -> None:
        self._turns = turns
        self.daemons = {each.address: each for each in services(turns.home.deployment) if each.site == turns.site}
        self._addresses: dict[str, str] = {}
        self._reading: asyncio.Future[None] | None = None
        self._asked_at_s = -math.inf
        self._why_not = ""

    async def look_up(self, name: str) -> str:
        if not self._reading or (self._reading.done() and now_s() > self._asked_at_s + _FRESH_S):
            self._asked_at_s = now_s()
            self._reading = asyncio.get_running_loop().run_in_executor(None, self._read)
        if not self._reading.done():
            left_s = max(0.0, self._asked_at_s + _READ_WITHIN_S - now_s())
            await asyncio.wait([self._reading], timeout=left_s if name in self._addresses else None)
        if name not in self._addresses:
            remedy = f"run `towline up` at {self._turns.site}"
            raise ConnectionError(self._why_not or f"no batch job runs {self.daemons[name].name}: {remedy}")
        return self._addresses[name]

    def _read(self) -> None:
        try:
            turn = self._turns.newest()
        except OSError as error:
            self._why_not = "" if isinstance(error, FileNotFoundError) else str(error)
        else:
            self._addresses, self._why_not = turn.addresses if turn else {}, ""
