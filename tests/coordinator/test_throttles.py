"""An array's turns follow from the records, whatever has led to them."""

import random
from types import SimpleNamespace

import pytest

from towline.coordinator.state.chains.throttles import Throttles


def member(number):
    blank = dict.fromkeys(["outcome", "is_terminating", "held_by", "priority", "incarnation"])
    return SimpleNamespace(id=str(number), origin="s", holds_slots=False, **blank)


@pytest.mark.parametrize("seed", range(20))
def test_turns_are_the_same_after_a_failover_and_go_to_the_best_members_that_can_run(seed):
    draw = random.Random(seed)
    limit, jobs = draw.randint(1, 3), {str(number): member(number) for number in range(1, 12)}
    specs = {name: SimpleNamespace(members_at_once=limit, waits=draw.random() < 0.4, priority=0) for name in jobs}
    context = SimpleNamespace(tables=SimpleNamespace(jobs=jobs, specs=specs), due={})
    throttles = Throttles(context)
    told = {name: throttles.obstacle(job) for name, job in jobs.items()}
    for _ in range(100):
        job = draw.choice(list(jobs.values()))
        is_ready = not (job.held_by or specs[job.id].waits)
        match draw.choice(["place", "place", "vacate", "hold", "priority", "ready", "remove"]):
            case "place" if is_ready and told[job.id] is None:
                job.holds_slots = job.incarnation = True
            case "vacate":
                job.holds_slots = False
            case "hold":
                job.held_by = None if job.held_by else "ada"
            case "priority":
                job.priority = draw.randint(-1, 1)
            case "ready":
                specs[job.id].waits = False
            case "remove" if len(jobs) > 6 and not job.holds_slots:
                del jobs[job.id]
        context.due = {job.id: None}
        throttles.advance(job) if job.id in jobs else throttles.forget(job.id)
        told |= {name: throttles.obstacle(jobs[name]) for name in context.due if name in jobs}
        fresh = Throttles(context)
        assert all(told[name] == fresh.obstacle(each) for name, each in jobs.items())
        able = [each for each in jobs.values() if each.holds_slots or not (each.held_by or specs[each.id].waits)]
        with_turn = [each for each in able if told[each.id] is None]
        assert len(with_turn) == min(limit, len(able))
        best_waiting = max((each.priority or 0 for each in able if each not in with_turn), default=-1)
        assert all(each.holds_slots or (each.priority or 0) >= best_waiting for each in with_turn)
