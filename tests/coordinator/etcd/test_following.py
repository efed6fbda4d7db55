"""A standby has all the records when it takes over, and reading them costs etcd no more than their number."""

import asyncio
import bisect
import random
import shutil

import pytest

from towline.coordinator.control.checksum import RunningChecksum
from towline.coordinator.control.etcd.client import EtcdError, Position
from towline.coordinator.control.etcd.following import Following
from towline.coordinator.control.etcd.process import running_etcd
from towline.coordinator.control.etcd.ranges import PageRead, Ranges
from towline.coordinator.control.etcd.writes import write


@pytest.mark.parametrize("jobs", [0, 3, 5000, 150_000])
def test_a_long_read_gets_each_key_once_and_has_etcd_visit_it_a_few_times(jobs):
    draw = random.Random(1)
    keys = [
        b"r/%s%d%s" % (table, job, end) for job in range(jobs) for table, end in ((b"job/", b""), (b"story/", b"/0"))
    ]
    keys = sorted([*keys, *(b"r/copies/%064x" % draw.getrandbits(256) for _ in range(jobs)), b"r/meta", b"r/\xff\xff"])
    ranges, read, visits, requests = Ranges(b"r/", b"r0"), [], 0, 0
    while not ranges.is_done:
        first, end = bisect.bisect_left(keys, ranges.start), bisect.bisect_left(keys, ranges.end)
        read += (page := keys[first : min(end, first + ranges.limit)])
        visits, requests = visits + end - first, requests + 1
        ranges.advance(PageRead(page[-1] if page else b"", len(page), 500 * len(page), end - first))
    assert read == keys
    assert visits <= 20 * len(keys) and requests <= 1 + len(keys) / 100


class Records:
    """Writes as a leader would, and is also the copy that a standby keeps."""

    def __init__(self, etcd):
        self.etcd, self.head, self.checksum = etcd, None, RunningChecksum({})
        self.stored, self.followed, self.resets, self.between_pages = {}, {}, 0, []

    async def commit(self, changes):
        self.checksum.apply(changes)
        head = Position(term=1, commits=self.head.commits + 1 if self.head else 0).with_checksum(self.checksum)
        assert await write(self.etcd, self.head, head, changes)
        self.head, self.stored = head, present(self.stored | changes)

    def reset(self):
        self.followed, self.resets = {}, self.resets + 1

    async def absorb(self, changes):
        self.followed = present(self.followed | changes)
        if self.between_pages:
            await self.commit(self.between_pages[-1])
            self.between_pages.pop()


def present(records):
    return {key: value for key, value in records.items() if value is not None}


@pytest.fixture
async def records(tmp_path):
    if not shutil.which("etcd"):
        pytest.skip("etcd is not installed")
    async with running_etcd(tmp_path, "data", None) as etcd:
        await etcd.retry(etcd.barrier, 60)
        yield Records(etcd)
    shutil.rmtree(tmp_path / "data")


async def until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.02)


async def test_writes_during_the_first_read_and_after_it_all_reach_the_standby(records):
    draw = random.Random(1)
    await records.commit({f"job/{number}": b"old" for number in range(8000)})
    records.between_pages = [
        {f"job/{draw.randrange(9000)}": draw.choice([None, draw.randbytes(4)]) for _ in range(200)} for _ in range(8)
    ]
    following = Following(records.etcd, records)
    await until(lambda: following.is_warm and not records.between_pages)
    await records.commit({f"spec/{number}": b"in parts" for number in range(11_000)})
    checksum = await asyncio.wait_for(following.reach(records.head), 120)
    assert records.followed == records.stored and records.head.matches(checksum)
    assert records.resets == 1


async def test_a_standby_never_takes_over_with_records_that_do_not_match_their_checksum(records):
    await records.commit({"job/1": b"sound"})
    following = Following(records.etcd, records)
    await until(lambda: following.is_warm)
    assert await records.etcd.advance(records.head, None, {"job/1": b"damaged"}, 60)
    await records.commit({"job/2": b"sound"})
    with pytest.raises(EtcdError):
        await asyncio.wait_for(following.reach(records.head), 120)
    assert "checksum" in records.etcd.damage and not following.is_warm
