"""This node's use of the token, which makes changes of names and appends atomic across nodes."""

import asyncio

from towline.host.tasks import Tasks, Wakeup
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.coherence.hub import Grant, Want, Yield
from towline.pilot.files.replica.file_table import Token
from towline.pilot.files.replica.replica import Replica

FIRST_USE_S = 0.2  # how long the process that asked for the token is given to use it
_IDLE_S, _LONGEST_TURN_S = 0.001, 0.1


class TokenHolder:
    """The token stays until another node wants it, and then for as long as it is in steady use, up to a limit."""

    def __init__(self, replica: Replica, exchange: Exchange, tasks: Tasks) -> None:
        self._replica, self._exchange, self._tasks = replica, exchange, tasks
        self._header = replica.file_table.header
        self._asked = Token.NONE
        self._uses_when_promised: int | None = None
        self._changed = Wakeup()

    async def acquire(self, token: Token) -> None:
        while self._header.token < token:
            if self._asked < token:
                self._asked = token
                self._exchange.send(Want(token))
            await self._changed.until(lambda: self._asked < token)

    def on_grant(self, grant: Grant) -> None:
        self._header.token_grants, self._header.token = grant.token_grants, grant.token
        if Token.NONE < self._asked <= grant.token:
            self._asked, self._uses_when_promised = Token.NONE, self._header.token_uses
        self._changed.notify()

    def on_revoke(self) -> None:
        self._tasks.start(self._give_back())

    async def _linger(self) -> None:
        clock, header = asyncio.get_running_loop().time, self._header
        give_up_s = clock() + FIRST_USE_S
        while header.token_uses == self._uses_when_promised and clock() < give_up_s:
            await asyncio.sleep(_IDLE_S)
        give_up_s, uses = clock() + _LONGEST_TURN_S, None
        while uses != header.token_uses and clock() < give_up_s:
            uses = header.token_uses
            await asyncio.sleep(_IDLE_S)

    async def _give_back(self) -> None:
        if self._uses_when_promised is not None or self._header.token == Token.EXCLUSIVE:
            await self._linger()
        async with self._replica.file_table.names:
            self._header.token, self._uses_when_promised = Token.NONE, None
        self._exchange.flush()
        self._exchange.send(Yield())
