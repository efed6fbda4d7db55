"""The order in which a node's processes get their chunks."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from towline.host.tasks import cancel_all
from towline.pilot.image.restore import Restoration


class Pages:
    """The servers never answer."""

    def __init__(self, at_hand):
        self._at_hand = at_hand
        self.is_asked = asyncio.Event()

    def take(self, chunk):
        return self._at_hand.pop(chunk, None)

    async def wait_for(self, chunk):
        pass

    async def get(self, chunk):
        if (data := self.take(chunk)) is None:
            self.is_asked.set()
            await asyncio.Event().wait()
        return data


def process(name):
    filled = {}
    chunks = [f"{name} {number}" for number in range(50)]
    return SimpleNamespace(chunks=chunks, filled=filled, fill=filled.__setitem__, check=lambda: None)


async def test_chunks_that_were_read_ahead_do_not_wait_behind_those_that_must_be_fetched():
    early = process("early")
    pages = Pages({chunk: chunk.encode() for chunk in early.chunks})
    with ThreadPoolExecutor(2) as threads:
        restoration = Restoration(SimpleNamespace(pages=pages), *[None] * 4, threads, *[None] * 6)
        late = [asyncio.create_task(restoration._fill(process(number))) for number in range(10)]
        await pages.is_asked.wait()
        async with asyncio.timeout(60):
            await restoration._fill(early)
        await cancel_all(late)
    assert early.filled == {index: chunk.encode() for index, chunk in enumerate(early.chunks)}
