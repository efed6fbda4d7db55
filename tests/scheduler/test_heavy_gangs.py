"""Jobs whose moves take many minutes."""

from tests.support.traces import HOUR_S, member, site, trace
from towline.scheduler import turns
from towline.scheduler.transfers import copies
from towline.sim.simulate import simulate
from towline.sim.trace import Fault


def run(sites, members):
    outcome = simulate(trace(sites, members), timeline=True)
    assert not outcome.ended_wrongly
    return outcome


def test_a_gang_keeps_off_a_site_where_it_would_not_outlive_its_own_move():
    pool = site("pool", 8, preemption={"per_pilot_hour": 0.5, "notice_s": 30})
    centre = site("centre", 8, wall_s=24 * HOUR_S, wait_s=(6 * HOUR_S, 7 * HOUR_S))

    def pool_hours(rank_bytes):
        return (
            run([pool, centre], [member(1, 32, 10 * HOUR_S, state_bytes_per_rank=rank_bytes)]).summary.pool_slot_hours
            / 32
        )

    assert pool_hours(3e10) < 1 and pool_hours(1e7) > 5


def test_few_places_in_the_queue_still_give_each_gang_its_own_pilot():
    centre = site("a", 16, wall_s=12 * HOUR_S, wait_s=(HOUR_S, 2 * HOUR_S), max_pilots_queued_or_running=12)
    pilots = run([centre, site("b", 1, slots=1)], [member(each, 8, 60 * HOUR_S) for each in range(8)]).timeline.pilots
    assert {pilot.nodes for pilot in pilots if pilot.site == "a" and pilot.start_s > 30 * HOUR_S} == {2}


def test_wall_times_end_with_the_last_leg_that_could_fit():
    job = member(1, 4, 60 * HOUR_S, state_bytes_per_rank=1e9, leg_s=3 * HOUR_S)
    outcome = run([site(name, 1, wall_s=7.9 * HOUR_S) for name in "ab"], [job])
    last = outcome.timeline.pilots[-1]
    assert last.deadline_s - last.start_s < 7 * HOUR_S and len(outcome.members[0].spans) <= 11


def test_members_of_legs_take_turns_at_the_risky_site(monkeypatch):
    risky = site("risky", 4, wall_s=6 * HOUR_S, wait_s=(900, 3600), preemption={"per_pilot_hour": 0.2})
    members = [member(each, 4, 100 * HOUR_S, state_bytes_per_rank=5e10, leg_s=HOUR_S) for each in range(10)]
    sites = [site("safe", 7, wall_s=12 * HOUR_S), risky]
    lost_s = run(sites, members).summary.makespan_s - 100 * HOUR_S
    monkeypatch.setattr(turns, "sites_left_to_laggards", lambda *_: [])
    assert lost_s < 0.9 * (run(sites, members).summary.makespan_s - 100 * HOUR_S)


def test_storage_that_is_lost_during_a_planned_move_does_not_take_a_long_stay_with_it(monkeypatch):
    monkeypatch.setattr(copies.Copies, "periodic", lambda _: None)  # as on a link that moves keep busy
    sites = [site(name, 1, wall_s=24 * HOUR_S, storage_bytes_s=1e11, node_bytes_s=1e11) for name in "abc"]
    calm = trace(sites, [member(1, 4, 30 * HOUR_S, state_bytes_per_rank=5e10)], tell_bandwidths=True)
    for link in calm.links:
        link.bytes_s = 1e8
    outcome = simulate(calm, timeline=True)
    stay = outcome.members[0].spans[0]
    (home,) = (pilot.site for pilot in outcome.timeline.pilots if pilot.id in stay.pilots)
    calm.faults = [Fault(kind="storage_lost", site=home, at_s=stay.checkpoints_s[-1] - 1500, duration_s=3 * HOUR_S)]
    outcome = simulate(calm)
    assert not outcome.ended_wrongly and outcome.summary.lost_s["redone"] < HOUR_S


def fast_storage(name, nodes, **more):
    return site(name, nodes, storage_bytes_s=1e11, node_bytes_s=1e11, uplink_bytes_s=3e8, **more)


def test_a_long_dear_job_does_not_wait_for_a_much_shorter_one():
    sites = [fast_storage("a", 2, wall_s=48 * HOUR_S), site("b", 1, slots=1)]
    members = [member(each, 4, 12 * HOUR_S + each, state_bytes_per_rank=1e11) for each in range(2)]
    members.append(member("long", 4, 40 * HOUR_S, state_bytes_per_rank=1e11, submit_s=600))
    assert run(sites, members).members[-1].first_start_s < 2.5 * HOUR_S


def test_an_image_inside_a_leg_saves_work_where_pilots_often_crash():
    sites = [site(name, 1, wall_s=48 * HOUR_S, crashes_per_node_hour=0.05, uplink_bytes_s=2e7) for name in "ab"]
    job = member(1, 4, 200 * HOUR_S, state_bytes_per_rank=2e9, leg_s=4 * HOUR_S)
    crashes = [each for each in run(sites, [job]).members[0].interruptions if "lost" in each.cause]
    assert len(crashes) > 3 and max(each.redone_s for each in crashes) < HOUR_S
