"""A reader that stops early, as `head` makes `towline logs` do, leaves nothing open."""

import asyncio
from types import SimpleNamespace

import pytest

from towline.client.connection import Connection


@pytest.mark.parametrize("is_dropped", [True, False])
def test_a_source_that_is_left_early_is_closed_while_the_session_is_still_open(is_dropped):
    closed = []

    async def close(what):
        await asyncio.sleep(0)
        closed.append(what)

    async def lines():
        try:
            while True:
                yield "line"
        finally:
            await close("source")

    connection = Connection(lambda: SimpleNamespace(close=lambda: close("session")))
    items = connection.iterate(lines())
    assert next(items) == "line"
    if is_dropped:
        del items
    connection.close()
    assert closed == ["source", "session"]
