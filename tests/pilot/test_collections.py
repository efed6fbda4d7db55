"""The ends of a node's steps share their garbage collections, which leave the event loop free for the lease."""

import asyncio
import gc

from towline.host.heap import collect_soon


async def test_one_collection_serves_all_who_asked_and_the_next_waits_in_proportion(monkeypatch):
    loop, clock_s, due = asyncio.get_running_loop(), [100.0], []
    with monkeypatch.context() as patch:
        patch.setattr(loop, "time", lambda: clock_s[-1])
        patch.setattr(loop, "call_at", lambda at_s, work: due.append((at_s, work)))
        patch.setattr(gc, "collect", lambda: clock_s.append(clock_s[-1] + 0.5))
        for _ in range(64):
            collect_soon()
        [(first_s, collect)] = due
        collect()
        collect_soon()
    assert first_s <= 100 and [at_s for at_s, _ in due[1:]] == [110]
