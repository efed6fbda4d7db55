"""Nodes that write alternate rows of one file do work in proportion to the rows."""

import asyncio
import os
import random
from collections import defaultdict

import pytest

from towline.pilot.files.replica import spans
from towline.pilot.files.replica.changes import Resized, Wrote
from towline.pilot.files.replica.rows import rows_of
from towline.pilot.files.replica.spans import END, Spans
from towline.pilot.files.replica.unconfirmed import Unconfirmed


async def test_alternate_rows_cost_a_bounded_number_of_span_operations_each(job, monkeypatch):
    rows, handled = 3000, 0

    def counting(method, cost):
        def counted(*arguments):
            nonlocal handled
            handled += cost(result := method(*arguments))
            return result

        return counted

    monkeypatch.setattr(Spans, "set", counting(Spans.set, lambda _: 1))
    monkeypatch.setattr(Spans, "within", counting(Spans.within, len))
    nodes = await job.start(2, delay_s=0.02)
    write = (
        "fd = os.open('f', os.O_CREAT | os.O_RDWR)\nfor row in range(rows): os.pwrite(fd, ab[me], 512 * (2 * row + me))"
    )
    ab = [b"a" * 512, b"b" * 512]
    await asyncio.gather(*(node(write, me=me, rows=rows, ab=ab) for me, node in enumerate(nodes)))
    assert await nodes[0]("Path('f').read_bytes()") == b"".join(ab) * rows
    frozen = await job.freeze()
    await nodes[1]("os.ftruncate(fd, 0)")
    (moved,) = await job.start(1, await job.save(frozen))
    assert await moved("Path('f').read_bytes()") == b"".join(ab) * rows
    assert handled < 60 * 2 * rows


async def test_rows_that_were_logged_together_cost_another_node_no_operation_each(job, monkeypatch):
    a, b = await job.start(2)
    await a("fd = os.open('f', os.O_CREAT | os.O_RDWR)")
    await job.spaces[0].flush()
    applied, change_content = [], (model := job.spaces[1]._replica.model).change_content
    monkeypatch.setattr(model, "change_content", lambda *given: applied.append(given) or change_content(*given))
    with monkeypatch.context() as patch:
        patch.setattr(job.spaces[0]._replica, "drain", lambda: None)
        await a("for row in range(2000): os.pwrite(fd, b'a' * 8, 16 * row + (1 << 16))")
    await job.spaces[0].flush()
    assert [parts for _, _, parts in applied] == [None, None]
    assert await b("Path('f').read_bytes()[1 << 16 :]") == ((b"a" * 8 + bytes(8)) * 2000)[:-8]


@pytest.mark.parametrize("seed", range(int(os.environ.get("TOWLINE_FILE_SEEDS", 0)) or 2))
async def test_rounds_of_random_rows_give_one_file_on_all_nodes_and_through_moves(job, seed):
    """Where the nodes of one round write the same bytes, each byte must be one writer's, and the same everywhere."""
    rng, content, saved = random.Random(seed), bytearray(), None
    write = "fd = os.open('f', os.O_CREAT | os.O_RDWR)\nfor at, size in rows: os.pwrite(fd, bytes([mark]) * size, at)"
    for _ in range(3):
        nodes = await job.start(rng.choice([1, 3, 4, 9]), saved, delay_s=rng.choice([0, 0.003]))
        for _ in range(3):
            size, marks = rng.choice([8, 100]), rng.sample(range(1, 256), len(nodes))
            stride, base = size * rng.choice([1, len(nodes), 2 * len(nodes)]), rng.choice([0, 20_000, 20_003])
            rows = [[(base + row * stride + at * size, size) for row in range(200)] for at in range(len(nodes))]
            for each in rows:
                rng.choice([rng.shuffle, list.reverse, len, len])(each)
            await asyncio.gather(*(n(write, rows=r, mark=m) for n, r, m in zip(nodes, rows, marks, strict=True)))
            writers = defaultdict(set)
            for mark, each in zip(marks, rows, strict=True):
                for at in (at for start, size in each for at in range(start, start + size)):
                    writers[at].add(mark)
            await asyncio.gather(*(space.flush() for space in job.spaces))
            frozen = await job.freeze()
            (seen,) = {await node("Path('f').read_bytes()") for node in rng.sample(nodes, min(len(nodes), 2))}
            content = content.ljust(max(writers) + 1, b"\0")
            assert len(seen) == len(content)
            assert all(byte in writers.get(at, (content[at],)) for at, byte in enumerate(seen))
            content = bytearray(seen[: (kept := rng.choice([len(seen), len(seen), len(seen) // 2]))])
            await rng.choice(nodes)("os.ftruncate(fd, size)", size=kept)
            assert ((await job.fetch(await job.save(frozen))) / "f").read_bytes() == seen
        saved = await job.cut()


async def test_a_reader_of_rows_that_are_being_rewritten_sees_no_gap_and_never_an_older_row(job):
    reader, *writers = await job.start(3, delay_s=0.002)
    write = """
fd = os.open('f', os.O_CREAT | os.O_RDWR)
for turn in turns:
    for row in range(me, 400, 2): os.pwrite(fd, bytes([turn]) * 64, 20_000 + 64 * row)
"""
    read = """
last = bytes([1]) * 64 * 400
while min(last) < 30:
    now = os.pread(fd := os.open('f', 0), 64 * 400, 20_000)
    assert all(old <= new for old, new in zip(last, now, strict=True))
    last, _ = now, os.close(fd)
"""
    await asyncio.gather(*(each(write, me=me, turns=[1]) for me, each in enumerate(writers)))
    await asyncio.gather(reader(read), *(each(write, turns=range(2, 31)) for each in writers))


def apply(content, change, mark):
    """A file as a list with one mark for each byte."""
    if isinstance(change, Resized):
        return (content + [None] * change.size)[: change.size]
    content = content + [None] * (change.end - len(content))
    for start, end in change.ranges():
        content[start:end] = [mark] * (end - start)
    return content


@pytest.mark.parametrize("seed", range(60))
def test_a_foreign_change_has_the_effect_of_coming_before_the_unconfirmed_ones(seed, monkeypatch):
    monkeypatch.setattr(spans, "_BLOCK_SPANS", 2)
    rng, own, waiting, ordered, local = random.Random(seed), Unconfirmed(), [], [], []
    for mark in range(300):
        start, end = sorted(rng.choices(range(40), k=2))
        change = Resized(1, end, 0) if rng.random() < 0.15 else Wrote(1, start, end, 0)
        if seed % 2 and rng.random() < 0.4:
            edges = sorted(rng.sample(range(40), 4))
            change = Wrote(1, edges[0], end := edges[-1], 0, rows=rows_of(edges))
        if (chance := rng.random()) < 0.35:
            own.add(change)
            waiting.append((change, mark))
            local = apply(local, change, mark)
        elif chance < 0.7 and waiting:
            own.confirm_oldest()
            ordered = apply(ordered, *waiting.pop(0))
        else:
            expected = ordered = apply(ordered, change, mark)
            for each in waiting:
                expected = apply(expected, *each)
            resizes = isinstance(change, Resized)
            size = own.size_after(end if resizes else max(end, len(local)), len(local))
            local += [None] * (40 - len(local))
            parts = [(end, END)] if resizes else list(change.ranges())
            if resizes or not change.rows or own.overlaps(change.rows):
                parts = [part for each in parts for part in own.untouched(*each)]
            for low, high in parts:
                local[low:high] = [None if resizes else mark] * (min(high, 40) - low)
            local = local[:size]
            assert local == expected
