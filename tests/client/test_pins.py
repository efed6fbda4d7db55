"""A reader keeps what it reads from being collected, and for no longer."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from towline.client import snapshots


@pytest.mark.parametrize("state", ["running", "completed"])
async def test_a_reader_lets_go_of_its_pin(monkeypatch, state):
    monkeypatch.setattr(snapshots, "decode_snapshot", lambda *_: None)
    session = SimpleNamespace(leader=AsyncMock(), store=SimpleNamespace(reader=lambda _: AsyncMock(), avoid=Mock()))
    job = SimpleNamespace(id="1", state=state, snapshot=SimpleNamespace(root="0" * 64, sites=[]))
    async with snapshots.open_snapshot(session, job):
        pass
    taken, given_back = (call.args[0] for call in session.leader.call.await_args_list)
    assert taken.for_s > given_back.for_s == 0 and taken.reader == given_back.reader
