import pytest

from towline.protocol.providers import LocalConfig, PilotRequest
from towline.site.providers import open_provider
from towline.site.providers.base import QueueRefusal


async def test_a_new_agent_finds_the_pilots_of_the_last_and_can_end_them(describe):
    home = describe(LocalConfig())
    first = open_provider(home, "here")
    try:
        await first.submit(PilotRequest(id="p", nodes=2))
        with pytest.raises(QueueRefusal, match="only 2 nodes"):
            await first.submit(PilotRequest(id="q", nodes=1))
        found = await open_provider(home, "here").poll()
        assert [(each.id, each.state, each.nodes) for each in found] == [("p", "running", 2)]
        await open_provider(home, "here").cancel("p")
        assert [each.state for each in await first.poll()] == ["ended"]
    finally:
        await first.cancel("p")
    assert await first.poll() == []
