"""Nodes that write alternate rows of one file do work in proportion to the rows."""

import asyncio
import random

import pytest

from towline.pilot.files.replica import spans
from towline.pilot.files.replica.changes import Resized, Wrote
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


def apply(content, change, mark):
    """A file as a list with one mark for each byte."""
    if isinstance(change, Resized):
        return (content + [None] * change.size)[: change.size]
    content = content + [None] * (change.end - len(content))
    return content[: change.start] + [mark] * (change.end - change.start) + content[change.end :]


@pytest.mark.parametrize("seed", range(30))
def test_a_foreign_change_has_the_effect_of_coming_before_the_unconfirmed_ones(seed, monkeypatch):
    monkeypatch.setattr(spans, "_BLOCK_SPANS", 2)
    rng, own, waiting, ordered, local = random.Random(seed), Unconfirmed(), [], [], []
    for mark in range(300):
        start, end = sorted(rng.choices(range(40), k=2))
        change = Resized(1, end, 0) if rng.random() < 0.15 else Wrote(1, start, end, 0)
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
            for low, high in own.untouched(*((end, END) if resizes else (start, end))):
                local[low:high] = [None if resizes else mark] * (min(high, 40) - low)
            local = local[:size]
            assert local == expected
