"""Whichever server deals out a copy knows which chunks nodes await."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from towline.protocol.carrying import Carried
from towline.protocol.store import Awaited
from towline.store.remote import Server
from towline.store.server.copies.fetcher import Fetcher


@pytest.mark.parametrize(("suspects", "told"), [((), [0, 1]), ((0,), [0, 1, 2]), ((1,), [0, 2]), ((0, 1), [0, 2, 3])])
async def test_the_dealer_and_its_successor_are_told(monkeypatch, suspects, told):
    servers, calls = [Mock(index=index, call=AsyncMock()) for index in range(5)], []
    monkeypatch.setattr(Server, "is_suspect", lambda server: server.index in suspects)
    fleet = Mock(servers=lambda _: servers, background=SimpleNamespace(start=calls.append))
    Fetcher.hear_carrier(Mock(_fleet=fleet), Carried(carrier="node", wanted=["a" * 64], done=[]))
    await asyncio.gather(*calls)
    assert [server.index for server in servers if server.call.await_count] == told
    servers[0].call.assert_awaited_once_with(Awaited(carrier="node", digests=["a" * 64]))
