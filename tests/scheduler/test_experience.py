"""What one leader's scheduler has learned, the next one knows."""

import random

import msgspec
import pytest

from tests.support.scheduling import Bench, ended, only, site
from towline.scheduler import ExperienceError, instructions


def sites():
    return {"a": site(node_limit=50, queue_wait_s=10, wall_limit_s=10**6)}


def seasoned():
    bench = Bench(**sites())
    for job in range(5):
        bench.submit(str(job), 1)
    bench.wait(7200)
    bench.grant(bench.orders)
    bench.wait(600)
    bench.tell(*(ended("a", pilot, "preempted") for pilot in list(bench.scheduler.state.sites["a"].running)[:3]))
    return bench


def test_a_new_leader_knows_the_waits_and_the_losses():
    old, new, blank = seasoned(), Bench(**sites()), Bench(**sites())
    new.scheduler.recall(new.now_s, old.scheduler.experience(old.now_s))
    assert new.scheduler.state.sites["a"].losses.per_s == old.scheduler.state.sites["a"].losses.per_s
    requests = [len(only(instructions.RequestPilot, bench.submit("9", 1))) for bench in (new, blank)]
    assert requests == [4, 1]  # a queue that is known to be slow is asked for spares
    assert new.scheduler.state.sites["a"].waits.typical_s == pytest.approx(7200, rel=0.1)


def test_sites_may_come_and_go_between_leaders():
    old, new = seasoned(), Bench(b=site(queue_wait_s=10))
    new.scheduler.recall(new.now_s, old.scheduler.experience(old.now_s))
    assert new.scheduler.state.sites["b"].waits.typical_s == 10


def test_an_unknown_version_is_refused():
    with pytest.raises(ExperienceError, match="has version 2; this Towline reads 1"):
        Bench(**sites()).scheduler.recall(0, msgspec.msgpack.encode({"version": 2, "sites": 7}))


def test_damage_is_refused_or_harmless():
    old, luck, refused = seasoned(), random.Random(1), 0
    for _ in range(1000):
        data, new = bytearray(old.scheduler.experience(old.now_s)), Bench(**sites())
        at = luck.randrange(len(data))
        data[at : at + luck.randrange(3)] = luck.choice([b"", b"\x91" * 5000, b"\xff\xff", luck.randbytes(1)])
        try:
            new.scheduler.recall(new.now_s, bytes(data))
        except ExperienceError:
            refused += 1
        assert new.grant(new.submit("1", 1))
    assert refused > 500
