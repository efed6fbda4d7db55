"""The job's owner reads one version of a file, whatever the job does to it meanwhile."""

import asyncio

import pytest

from towline.client.looking import read_whole
from towline.host.layouts.files import QUIET
from towline.pilot.files.coherence import exchange, unlinked
from towline.protocol.base import Incarnation, Refusal
from towline.protocol.looking import MAX_READ_BYTES, ReadFile

SIZE = 2 * MAX_READ_BYTES + 10
FILL = "head -c %d /dev/zero | tr '\\0' %s"


class Owner:
    def __init__(self, job):
        self._looking, self.closed = job.spaces[0].looking, asyncio.get_running_loop().create_future()

    async def read(self, path, offset, holding="none"):
        request = ReadFile(incarnation=Incarnation("1", 1), path=path, offset=offset, holding=holding)
        return await self._looking.answer(request, self.closed)


@pytest.mark.parametrize(
    ("change", "is_whole"),
    [
        (f"{FILL % (SIZE, 'b')} > new; mv new f", True),
        ("echo more >> f; echo header 1<> f", True),
        (f"{FILL % (SIZE + 1, 'b')} > f", False),
        (f"{FILL % (SIZE, 'b')} 1<> f", False),
    ],
    ids=["replaced", "grown", "rewritten", "overwritten"],
)
@pytest.mark.parametrize("node", [0, 1])
async def test_a_file_is_read_in_one_version_or_not_at_all(job, monkeypatch, node, change, is_whole):
    monkeypatch.setattr(unlinked, "_SWEEP_EVERY_S", 0.01)
    writer = (await job.start(2))[node]
    await writer.shell(f"{FILL % (SIZE, 'a')} > f")
    await job.cut()
    owner = Owner(job)
    pieces = read_whole(owner, b"f", await owner.read(b"f", 0, "open"))
    await writer.shell(f"{change}; sleep 0.1")
    await job.cut()
    if is_whole:
        assert b"".join([data async for data in pieces]) == b"a" * SIZE
    else:
        with pytest.raises(Refusal, match="overwrote f while it was being read"):
            [data async for data in pieces]
    owner.closed.set_result("closed")
    async with asyncio.timeout(20):  # content that is on its way from the other node holds a pin too
        while job.spaces[0]._replica.pins or job.spaces[0]._replica.model.watched:
            await asyncio.sleep(0.01)


async def test_a_wide_jobs_log_is_sent_when_its_owner_looks_and_not_at_each_change_elsewhere(job, monkeypatch):
    monkeypatch.setattr(exchange, "_QUIET_BATCHES_A_SECOND", 1e-6)
    monkeypatch.setattr(exchange, "_SLOWEST_PACE_S", 1e6)
    first, second = await job.start(2)
    sender = job.spaces[1]._exchange
    await second("fd = os.open('log', os.O_CREAT | os.O_WRONLY)")
    log = job.spaces[1]._replica.entry(job.spaces[1].inode_at(job.spaces[1].cwd / "log").id)
    while not log.flags & QUIET:
        await second("os.pwrite(fd, b'1', 0)")
        await job.spaces[1].flush()
    for step in range(10):
        await second("os.write(fd, b'2')")
        await first("Path(name).touch()", name=str(step))
        await job.spaces[0].flush()
        if not step:
            sent = sender._sent
    assert sender._sent - sent < 5
    while (await Owner(job).read(b"log", 0)).data != b"2" * 10:
        await asyncio.sleep(0.05)
