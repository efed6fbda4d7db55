"""Jobs that run in legs move between two of them, and get an image only where that pays."""

import pytest

from tests.support.traces import HOUR_S, member, site, trace
from towline.sim.simulate import simulate

IMAGE_BYTES = 4e11  # 400 s on a link


def run(sites, legs=20, leg_s=HOUR_S, **more):
    job = member(1, 4, legs * leg_s, state_bytes_per_rank=IMAGE_BYTES / 4, leg_s=leg_s, restart_bytes_per_rank=1e8)
    outcome = simulate(trace(sites, [job], **more))
    assert not outcome.ended_wrongly and not outcome.first_needless_wait
    return outcome.summary, outcome.members[0]


@pytest.mark.parametrize("faults", [[], [{"kind": "coordinator_crash", "at_s": 6.5 * HOUR_S, "duration_s": 60}]])
def test_a_job_moves_at_the_last_boundary_that_fits(faults):
    summary, job = run([site(name, 1, wall_s=4.9 * HOUR_S) for name in "ab"], faults=faults)
    assert len(job.spans) == 5 and job.lost_s["redone"] == 0
    assert summary.wan_bytes < 3 * IMAGE_BYTES  # in its first leg it is like any other job
    assert summary.makespan_s < 20 * HOUR_S + 600


def test_a_leg_that_no_pilot_holds_is_carried_by_images():
    _, job = run([site(name, 1, wall_s=3 * HOUR_S) for name in "ab"], legs=4, leg_s=5 * HOUR_S)
    assert job.lost_s["redone"] == 0 and len(job.spans) < 12


@pytest.mark.parametrize(("into_leg_s", "is_imaged"), [(100, False), (2400, True)])
def test_under_notice_an_image_is_taken_only_if_it_saves_more_than_it_costs(into_leg_s, is_imaged):
    def sites(**preemption):
        return [site("a", 1, preemption={"notice_s": 600} | preemption), site("b", 1, slots=1)]

    _, calm = run(sites())
    at_s = calm.boundaries_s[4] + into_leg_s + calm.ended_s - 20 * HOUR_S
    _, job = run(sites(bursts=[{"at_s": at_s, "pilots": 1}]))
    assert (job.lost_s["redone"] == 0) == is_imaged and job.lost_s["redone"] < 600
