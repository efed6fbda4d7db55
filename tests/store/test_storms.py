"""All of a site's jobs get notice at once, and its servers have time for only some. The hardware is simulated."""

import asyncio
import random

import pytest

from tests.store.hardware import MB, Site, later, simulation  # noqa: F401
from towline.protocol.store import Hold
from towline.protocol.transfers import Priority, Urgency

NOTICE_S, CALM_S = 18, 2


@pytest.fixture(autouse=True)
def no_repeats():
    """Here they are wanted."""


def saved(simulate, site, jobs, *others, mb=72, node_mb_s=1000):
    """Their cuts are worth about the same, and a periodic one is under way."""
    draw = random.Random(0)
    cuts = [
        later(CALM_S + draw.random() / 4, site.cut(str(at), mb, node_mb_s, worth_s=draw.uniform(440, 450), due_in_s=18))
        for at in range(jobs)
    ]
    ended_s = simulate(site.run(site.cut("periodic", mb, node_mb_s, urgency=Urgency.PERIODIC), *cuts, *others))
    return sum(ended_s[str(at)] < CALM_S + NOTICE_S for at in range(jobs))


@pytest.mark.parametrize(("servers", "least"), [(1, 4), (2, 4), (3, 4), (4, 4), (6, 3)])
def test_slow_servers_save_the_cuts_that_fit(simulate, servers, least):
    """4.5 fit. Of six servers a node uses four, so the last cut cannot have them all."""
    assert saved(simulate, Site(servers, 18 / servers), 6) >= least


def test_slow_commits_do_not_leave_the_cards_idle(simulate):
    site = Site(3, 6)
    for server in site.servers:
        server.commit_s = 0.4
    assert saved(simulate, site, 6) == 4


def test_the_order_holds_where_the_disks_are_the_limit(simulate):
    site = Site(3, 1000)
    for server in site.servers:
        server.disk.mb_s = 6.5
    assert saved(simulate, site, 6) == 4


def test_a_server_that_dies_costs_only_its_share(simulate):
    site = Site(3, 8)

    async def kill():
        site.servers[0].is_dead = True

    assert saved(simulate, site, 6, later(CALM_S + 3, kill())) == 4  # 4.3 fit


def test_a_slow_server_holds_no_cut_up(simulate):
    site = Site(3, 8)
    site.servers[0].card.mb_s = 1.6
    assert saved(simulate, site, 6) >= 3  # 4.4 fit, and 4.0 without it


def test_slow_writers_are_soon_served_together(simulate):
    assert saved(simulate, Site(1, 100), 30, mb=100, node_mb_s=10) >= 8  # ten at a time, for 10 s each


@pytest.mark.parametrize(("servers", "first_mb_s"), [(8, 10), (8, 2), (15, 10)])
def test_a_gangs_nodes_keep_every_card_busy_until_the_end(simulate, servers, first_mb_s):
    site = Site(servers, 10)
    site.servers[0].card.mb_s = first_mb_s
    ended_s = simulate(site.run(*(site.cut("gang", 64, 10, node=str(node)) for node in range(2 * servers))))
    assert ended_s["gang"] < 1.2 * 2 * servers * 64 / sum(server.card.mb_s for server in site.servers)


@pytest.mark.parametrize(("ending", "most_s"), [("left", 0.01), ("forgotten", 1.0)])
def test_a_turn_that_is_not_used_passes_to_the_next(simulate, ending, most_s):
    server = Site(1, 10).servers[0]

    async def wait_behind_others():
        transfer = server.line.write(Hold("a"), Urgency.PERIODIC, Priority())
        for turn in (first := range(server.intake.places)):
            await server.intake.keep_turn(transfer, turn)
        given_up = asyncio.create_task(server.intake.keep_turn(transfer, "given up"))
        waiting = asyncio.create_task(server.intake.keep_turn(transfer, "next"))
        await asyncio.sleep(0.1)
        assert not waiting.done()
        given_up.cancel()
        if ending == "left":
            server.intake.drop_turn(first[0])
        await asyncio.wait_for(waiting, most_s)
        await asyncio.sleep(10)
        assert not (transfer.under_way or transfer.waiting)

    simulate(wait_behind_others())


@pytest.mark.parametrize(("mb_s", "is_slow"), [(5, True), (200, False)])
def test_only_a_slow_server_shrinks_the_buffers_of_bodies_that_have_turns(simulate, mb_s, is_slow):
    intake = (site := Site(2, mb_s)).servers[0].intake
    assert intake.needs_small_buffer("") and not intake.needs_small_buffer("turn")
    simulate(site.run(*(site.cut(name, 4 * mb_s) for name in "abc")))
    assert intake.needs_small_buffer("") == intake.needs_small_buffer("turn") == is_slow


def test_all_parts_of_a_request_count_as_progress(simulate):
    site = Site(1, 100)
    simulate(site.run(site.cut("a", 400)))
    assert site.servers[0].line.write(Hold("a"), Urgency.RESCUE, Priority()).done_bytes == 400 * MB


def test_few_bodies_are_read_ahead_of_a_disk_that_hangs(simulate):
    site = Site(1, 1000)
    site.servers[0].commit_s = 500

    async def look():
        cuts = [site.background.start(site.cut(str(at), 400, worth_s=at)) for at in range(50)]
        await asyncio.sleep(30)
        read = (site.servers[0].line.write(Hold(str(at)), Urgency.RESCUE, Priority()) for at in range(len(cuts)))
        assert sum(each.done_bytes for each in read) < 600 * MB

    simulate(site.run(look()))


def ends_s(simulate, servers, members, node_mb_s, due_in_s):
    """Of cuts of 64 MB, through servers of 10 MB/s."""
    site = Site(servers, 10)
    cuts = (site.cut(str(at), 64, node_mb_s, worth_s=100 + at, due_in_s=due_in_s) for at in range(members))
    return sorted(simulate(site.run(*cuts)).values())


@pytest.mark.parametrize(("servers", "members", "node_mb_s"), [(8, 12, 10), (8, 16, 10), (8, 36, 10), (4, 13, 5)])
def test_slow_nodes_with_time_to_spare_keep_the_servers_busy_to_the_end(simulate, servers, members, node_mb_s):
    least_s = members * 64 / (servers * 10)
    assert ends_s(simulate, servers, members, node_mb_s, 2 * least_s)[-1] < 1.22 * least_s


def test_slow_nodes_go_in_order_if_there_is_no_time_for_all(simulate):
    assert sum(end_s < 12 for end_s in ends_s(simulate, 8, 16, 10, 12)) >= 7


def test_fast_nodes_go_in_order_however_much_time_there_is(simulate):
    first_s, *_, last_s = ends_s(simulate, 3, 4, 1000, 100)
    assert first_s < 0.35 * last_s
