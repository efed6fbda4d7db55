"""A node writes to a few of its site's servers as each is free, and reads from those that hold its chunks."""

import asyncio
import math
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.store.steps import CUT, assert_readable, failure, keeping
from tests.store.test_copies import flip_a_bit
from tests.support.stores import Stores
from towline.host.tasks import Tasks, cancel_all
from towline.protocol.store import Claim, Get, Hold, Locate, Put
from towline.store import asks, streams
from towline.store.api import MAX_CHUNK_BYTES, StoreError, digest_of
from towline.store.pool import borrow, finish
from towline.store.remote import Server

BLOCK = bytes(MAX_CHUNK_BYTES)


@pytest.fixture(autouse=True)
def no_repeats():
    """Here they are wanted."""


class Host:
    """A server whose requests end when the test says so."""

    def __init__(self):
        self.requests, self.stored, self.hung = [], [], asyncio.Event()
        self.is_free, self.bytes_s, self.turns = asyncio.Event(), 0.0, set()
        self.is_free.set()

    def is_suspect(self):
        return False

    def is_hung(self):
        return self.hung.is_set()

    async def until_hung(self):
        await self.hung.wait()
        return self

    def answer(self, error=None):
        chunks, answer = self.requests.pop(0)
        self.stored += [] if error else chunks
        answer.set_exception(error) if error else answer.set_result(None)


class Site:
    """Stands in for the fleet, and for the clock."""

    pack_key = ""

    def __init__(self, count):
        self.hosts, self.background, self.now_s = [Host() for _ in range(count)], Tasks(), 0.0
        self.streams, self.writes = streams.Streams(self, "a", self), []

    def ranked(self, *_):
        return self.hosts

    servers = ranked

    def is_slow_or_hung(self, host):
        return host.is_hung()

    def has_backlog(self):
        return False

    async def await_turn(self, host, turn, fills_card):
        host.turns.add(turn)
        await host.is_free.wait()
        if isinstance(host.bytes_s, StoreError):
            raise host.bytes_s
        return host.bytes_s

    async def leave_turn(self, host, turn):
        host.turns.discard(turn)

    async def put_at(self, host, chunks, is_repeat, turn):
        host.turns.discard(turn)
        host.requests.append(request := (list(chunks), asyncio.Future()))
        try:
            await request[1]
        finally:
            host.requests = [each for each in host.requests if each is not request]

    async def offer(self, count):
        first = len(self.writes)
        self.writes += [asyncio.create_task(self.streams.store({n: BLOCK})) for n in range(first, first + count)]
        await self.pass_time(0)

    async def pass_time(self, seconds, answering=()):
        self.now_s += seconds
        for host in [host for host in answering if host.requests]:
            host.answer()
        for turn in range(40):
            await asyncio.sleep(0)
            if turn == 20:
                self.streams._advance()  # as its timer would

    def are_stored(self):
        return all(write.done() and not write.exception() for write in self.writes)


@pytest.fixture
async def site_of(monkeypatch):
    sites = []
    for module in (streams, asks):
        monkeypatch.setattr(module, "now_s", lambda: sites[0].now_s if sites else 0.0)
    monkeypatch.setattr(streams, "until_in_trouble", lambda hosts: hosts[0].until_hung())
    yield lambda count: sites.append(Site(count)) or sites[0]
    await cancel_all(sites[0].writes)
    await sites[0].background.close()


@pytest.mark.parametrize(("blocks", "servers"), [(1, 1), (4, 2), (16, 4), (300, 8)])
async def test_the_more_a_node_writes_the_more_servers_it_uses_and_each_block_is_sent_once(site_of, blocks, servers):
    await (site := site_of(15)).offer(blocks)
    while not site.are_stored():
        await site.pass_time(1, site.hosts)
    assert sum(bool(host.stored) for host in site.hosts) == servers
    assert sorted(block for host in site.hosts for block in host.stored) == list(range(blocks))


@pytest.mark.parametrize("servers", [4, 15])
async def test_a_server_that_never_answers_does_not_set_the_pace(site_of, servers):
    await (site := site_of(servers)).offer(31)
    while not site.are_stored():
        await site.pass_time(1, site.hosts[1:])
    assert site.now_s == 11 and not site.hosts[0].requests


async def test_a_slow_server_gives_way_to_another(site_of):
    await (site := site_of(15)).offer(60)
    for second in range(1, 11):
        await site.pass_time(1, site.hosts[second % 5 > 0 :])
    assert [len(host.requests) for host in site.hosts[:6]] == [1, 2, 2, 2, 1, 0]


async def test_nothing_is_repeated_while_a_cut_waits_for_its_turn_at_every_server(site_of):
    await (site := site_of(15)).offer(2)
    await site.pass_time(100)
    assert sum(len(host.requests) for host in site.hosts) == 2


async def test_no_block_waits_in_a_busy_servers_queue_and_no_turn_is_left_behind(site_of):
    site = site_of(15)
    for host in site.hosts[1:4]:
        host.is_free.clear()
    await site.offer(30)
    while not site.are_stored():
        await site.pass_time(0.5, site.hosts)
    assert [bool(host.stored) for host in site.hosts] == [True] + [False] * 3 + [True] * 4 + [False] * 7
    assert sorted(block for host in site.hosts for block in host.stored) == list(range(30))
    assert not any(host.turns for host in site.hosts)


@pytest.mark.parametrize(
    ("servers", "slow_mb_s", "usual_mb_s", "is_left"),
    [(4, 2, 10, True), (3, 2, 10, False), (4, 2, 3, False), (4, 50, 300, False)],
)
async def test_a_turn_is_declined_at_a_server_that_says_it_crawls(site_of, servers, slow_mb_s, usual_mb_s, is_left):
    *others, slow = (site := site_of(servers)).hosts
    for host in site.hosts:
        host.bytes_s = (slow_mb_s if host is slow else usual_mb_s) * 1e6
    slow.is_free.clear()
    await site.offer(30)
    await site.pass_time(0.5, others)
    slow.is_free.set()
    while not site.are_stored():
        await site.pass_time(0.5, site.hosts)
    assert is_left != bool(slow.stored) and not slow.turns


async def test_blocks_fail_once_no_server_can_be_asked_for_a_turn(site_of):
    for host in (site := site_of(6)).hosts:
        host.bytes_s = StoreError("it is out of reach")
    await site.offer(20)
    for _ in range(30):
        for host in [host for host in site.hosts if host.requests]:
            host.answer(host.bytes_s)
        await site.pass_time(0.1)
    assert all(write.done() and write.exception().code == "unreachable" for write in site.writes)


async def test_a_prompt_server_gets_several_large_requests(site_of):
    await (site := site_of(1)).offer(40)
    for _ in range(2):  # the first two are single blocks
        await site.pass_time(0.01, site.hosts)
    assert [len(chunks) for chunks, _ in site.hosts[0].requests] == [8, 8, 8]


async def test_the_requests_to_a_lone_server_shrink_towards_the_end(site_of):
    await (site := site_of(1)).offer(10)
    await site.pass_time(0.01, site.hosts)
    assert [len(chunks) for chunks, _ in site.hosts[0].requests] == [1, 4, 2]


@pytest.mark.parametrize(("servers", "commit_s"), [(1, 5), (2, 0.4)])
async def test_requests_grow_though_each_commit_is_slow(site_of, servers, commit_s):
    await (site := site_of(servers)).offer(200)
    for _ in range(10):
        await site.pass_time(commit_s)
        for host in [each for each in site.hosts for _ in each.requests]:
            host.answer()
        await site.pass_time(0)
        if any(len(chunks) == 8 for host in site.hosts for chunks, _ in host.requests):
            return
    pytest.fail("they stayed small")


async def test_a_block_fails_only_once_every_server_has_refused_it(site_of):
    await (site := site_of(6)).offer(1)
    for host in site.hosts:
        assert not site.writes[0].done()
        host.answer(StoreError("no", "full" if host is site.hosts[3] else "unreachable"))
        await site.pass_time(5)
    assert (await failure(site.writes[0])).code == "full"


async def test_a_server_without_room_for_a_large_request_is_offered_single_blocks(site_of):
    await (site := site_of(1)).offer(20)
    for _ in range(2):
        await site.pass_time(0.01, site.hosts)
    assert len(site.hosts[0].requests[0][0]) == 8
    site.hosts[0].answer(StoreError("no", "full"))
    for _ in range(20):
        await site.pass_time(0.01, site.hosts)
    assert site.are_stored()


async def test_a_fenced_write_is_tried_nowhere_else(site_of):
    await (site := site_of(6)).offer(1)
    site.hosts[0].answer(StoreError("no", "fenced"))
    assert (await failure(site.writes[0])).code == "fenced" and not any(host.requests for host in site.hosts)


async def test_a_block_at_a_hung_server_is_offered_to_one_that_was_away_until_that_takes_it(site_of):
    await (site := site_of(2)).offer(1)
    site.hosts[0].hung.set()
    for error in (StoreError("away"), StoreError("away"), None):
        await site.pass_time(5)
        site.hosts[1].answer(error)
        await site.pass_time(0)
    assert site.are_stored() and not site.hosts[0].requests


@pytest.fixture
async def wide(tmp_path):
    async with Stores(tmp_path, ["a"], servers=5, lease_s=600) as stores:
        yield stores


@pytest.fixture
def asked(monkeypatch):
    """The servers and requests of this process's calls."""
    calls = []

    def noting(method):
        return lambda server, request, *more, **how: (
            calls.append((server, request)) or method(server, request, *more, **how)
        )

    monkeypatch.setattr(Server, "promptly", lambda server, call: call)  # a busy machine then causes no second try
    for name in ("call", "fetch", "stream"):
        monkeypatch.setattr(Server, name, noting(getattr(Server, name)))
    return calls


async def write_memory(client, sizes):
    writer, data, digests = client.writer("a", CUT), list(map(os.urandom, sizes)), []
    chunks = iter(data)
    with ThreadPoolExecutor(1) as threads:
        while done := await writer.put_some(chunks, threads):
            digests += [digest for digest, _ in done]
    await writer.sync()
    return dict(zip(digests, data, strict=True))


async def test_a_nodes_memory_is_written_with_no_question_and_read_with_one(wide, asked):
    chunks = await write_memory(wide.client("a"), [100_000] * 64)
    assert not any(isinstance(request, Claim | Locate) for _, request in asked)
    written_to = {server.index for server, _ in asked}
    asked.clear()
    reader = wide.client("a").reader()
    assert list(map(bytes, await asyncio.gather(*map(reader.get, chunks)))) == list(chunks.values())
    assert Counter(type(request) for _, request in asked)[Locate] == 1
    reads = [server.index for server, request in asked if isinstance(request, Get)]
    assert set(reads) <= written_to and len(reads) <= 3 * len(written_to)


async def test_a_cut_outlasts_a_server_that_stops_answering(wide):
    client = wide.client("a")
    wide.pause("a", stopped := client._fleet.ranked("a", client._fleet.pack_key)[0].index)
    chunks = await write_memory(client, [MAX_CHUNK_BYTES] * 6)
    wide.kill("a", stopped)
    await assert_readable(wide.client("a"), chunks)


async def test_a_library_that_another_node_has_written_is_not_written_again(wide):
    library = os.urandom(1 << 20)
    for job in "123456":
        writer = wide.client("a").writer("a", Hold(job, 1, 1))
        await writer.put(library)
        await writer.sync()
    assert len(wide.blobs("a")) <= 2  # a server that is slow to answer may be passed over


async def test_a_chunk_that_is_written_with_no_question_replaces_a_silently_damaged_copy(tmp_path):
    async with Stores(tmp_path, ["a"], servers=1, lease_s=600) as stores:
        server, data = stores.client("a")._fleet.servers("a")[0], os.urandom(200_000)
        await server.call(Put(hold=CUT), list, [data])
        assert await server.call(Claim(digests=[digest_of(data)], hashed_within_s=0.0), dict)
        flip_a_bit(stores.blobs("a")[0], silently=True)
        await server.call(Put(hold=CUT), list, [data])
        await assert_readable(stores.client("a"), {digest_of(data): data})


async def test_an_audit_deletes_both_copies_of_a_chunk_that_nothing_needs(site):
    for server in site.client("a")._fleet.servers("a"):
        await server.call(Put(hold=CUT), list, [bytes(200_000)])
    await site.admin().collect("a", keeping(), audit=True)
    assert site.blobs("a") == []


def as_encoded(data):
    (chunk := borrow(len(data)))[:] = data
    return finish(chunk, digest_of(data))


@pytest.mark.parametrize(("servers", "direct"), [(2, False), (5, False), (5, True)])
async def test_memory_that_the_site_is_known_to_have_is_claimed_where_it_lies_or_else_written(
    tmp_path, monkeypatch, servers, direct
):
    monkeypatch.setattr(Server, "promptly", lambda server, call, *_: call)  # a busy machine then causes no second copy
    monkeypatch.setattr(streams, "_LEAST_LATE_S", math.inf)
    monkeypatch.setattr(streams, "until_in_trouble", lambda _: asyncio.Future())

    async def write_as_new_node(hold, known):
        writer = stores.client("a").writer("a", hold, known=known)
        chunks = map(as_encoded, data)
        with ThreadPoolExecutor(1) as threads:
            while await writer.put_some(chunks, threads):
                pass
        await writer.sync()
        return writer.holders

    data = [os.urandom(MAX_CHUNK_BYTES) for _ in range(8)]
    async with Stores(tmp_path, ["a"], servers=servers, lease_s=600, direct=direct) as stores:
        first = await write_as_new_node(CUT, ())
        for epoch in range(2, 6):
            assert await write_as_new_node(Hold("1", epoch, 1), first.keys()) == first
        await stores.admin().collect("a", keeping(holds=[Hold("1", 5, 1)]))
        stores.kill(*(gone := next(iter(first.values()))))
        again = await write_as_new_node(Hold("1", 6, 1), first.keys())
        assert all(again[digest] == holder or holder == gone for digest, holder in first.items())
        await assert_readable(stores.client("a"), {digest_of(each): each for each in data})
