"""The lead's side of following a job, with nodes that are only their output."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from towline.host.tasks import Tasks, Wakeup
from towline.pilot.lead import live_output, position
from towline.protocol.base import Incarnation
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.snapshot import Follow, Printed


class Nodes:
    def __init__(self, count, tasks):
        spec = JobSpec(programs=[Program(ranks=count, argv=["a"], executable="a")], inputs="")
        nodes = [SimpleNamespace(ranks=[rank]) for rank in range(count)]
        self.launch = SimpleNamespace(nodes=nodes, spec=spec, incarnation=Incarnation("1", 1))
        self.nodes, self.texts, self.asked, self.changes = range(count), [b""] * count, Counter(), Wakeup()
        self.silent, self.output = set(), live_output.LiveOutput(self, tasks)

    def print(self, node, text):
        self.texts[node] += text
        self.changes.notify()

    async def ask(self, node, request, reply):
        assert request.seen.keys() <= {node}
        self.asked[node] += 1
        offset = request.seen.get(node, (0, 0))[0]
        await self.changes.until(lambda: node not in self.silent)
        has_more = await self.changes.until(lambda: self.texts[node][offset:], request.wait_s)
        return [Printed(rank=node, stderr=False, offset=offset, data=self.texts[node][offset:])] * has_more

    async def follow(self, seen):
        pieces = await self.output.follow(Follow(incarnation=self.launch.incarnation, seen=dict(seen), wait_s=30))
        seen |= {piece.rank: (piece.offset + len(piece.data), 0) for piece in pieces}
        return {piece.rank: piece.data for piece in pieces}


@pytest.fixture
async def nodes():
    errors = []
    yield Nodes(100, tasks := Tasks(errors.append))
    await tasks.close()
    assert not errors


async def test_quiet_nodes_are_not_asked_again_for_each_line_of_another(nodes):
    first, second = {}, {}
    for number in range(20):
        both = asyncio.gather(nodes.follow(first), nodes.follow(second))
        nodes.print(7, line := b"%d\n" % number)
        assert await both == [{7: line}] * 2
    assert nodes.asked[99] == 2
    nodes.print(99, b"late\n")
    assert await nodes.follow(first) == {99: b"late\n"} == await nodes.follow(second)


async def test_full_replies_take_the_nodes_in_turn_and_pass_over_a_silent_one(nodes, monkeypatch):
    monkeypatch.setattr(live_output, "MAX_REPLY_BYTES", 10)
    monkeypatch.setattr(live_output, "_FIRST_ANSWER_S", 0.1)
    nodes.silent.add(50)
    for node in range(3):
        nodes.print(node, b"0123456789")
    seen = {}
    for _ in range(3):
        [node] = await nodes.follow(seen)
        nodes.print(node, b"0123456789")
    assert seen == dict.fromkeys(range(3), (10, 0))


async def test_the_widest_jobs_lines_are_held_back_for_two_seconds_at_most(monkeypatch):
    waits, reports = [], []

    async def sleep(wait_s):
        waits.append(wait_s)

    monkeypatch.setattr(position, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(position, "now_s", lambda: 0.0)
    own, launch = SimpleNamespace(sights=[], steps_begun=1), SimpleNamespace(incarnation=Incarnation("1", 1))
    reporter = position.PositionReporter(SimpleNamespace(own=own, launch=launch), reports.append, lambda: False)
    for lines in (1, 2, 3):
        await reporter.before_showing(
            [Printed(rank=rank, stderr=False, offset=0, data=b"", lines=lines) for rank in range(32_768)]
        )
        assert reports[-1].position.lines[32_767] == (lines, 0)
    assert waits[2] - waits[1] == pytest.approx(2)
