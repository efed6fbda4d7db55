"""The order of a site's transfers, and how many are served at once. Time and the hardware are mostly simulated."""

import asyncio
import math
import random

import pytest

from tests.store.hardware import CHUNK, MB, Card, Site, later, send, simulation  # noqa: F401
from towline.host import clock
from towline.protocol.store import Hold
from towline.protocol.transfers import Priority, Tally, Urgency
from towline.store.fleet import Fleet
from towline.store.server.line import Transfer
from towline.store.server.ordering import Standing, in_order
from towline.store.server.places import Kind
from towline.store.server.verifier import Verifier
from towline.store.server.window import Window
from towline.store.turns import Turn


def rescue(name, due_s, worth_s, size=100, done=0):
    return Standing(name, Urgency.RESCUE, due_s=due_s, worth_s=worth_s, size_bytes=size, done_bytes=done)


def names(transfers, bytes_s=0.0):
    return "".join(each.name for each in in_order(transfers, 0.0, bytes_s))


def test_urgency_comes_first_and_then_the_deadline_and_then_the_worth_of_a_byte():
    periodic = Standing("p", Urgency.PERIODIC, due_s=1, worth_s=1e9, size_bytes=1)
    rescues = [rescue("d", math.inf, 99), rescue("c", 20, 5), rescue("b", 20, 4, size=50), rescue("a", 10, 1)]
    assert names([periodic, *rescues]) == names([*rescues, periodic], 100) == "abcdp"


def test_when_not_all_can_be_saved_those_with_most_to_lose_go_first():
    young, old = [rescue(name, 18, 10) for name in "xyz"], [rescue(name, 19, 70) for name in "abc"]
    assert names(young + old) == names(young + old, 100) == names(young + old, 19) == "abcxyz"
    early = [rescue(name, 12, 10) for name in "xyz"]
    assert (names(early + old, 100), names(early + old, 19)) == ("xyzabc", "abcxyz")
    assert names([*young, *old, rescue("h", 1, 1000)], 19) == "abchxyz"  # nothing can save the dearest


def test_a_periodic_copy_is_not_overtaken_by_newer_ones_that_hold_more_work():
    copies = [Standing(name, Urgency.PERIODIC, at, worth_s=1 + at, size_bytes=100) for at, name in enumerate("abc")]
    assert names(copies) == "abc"


def test_one_that_is_nearly_done_is_not_overtaken():
    assert names([rescue("a", 5, 1000), rescue("b", 99, 1, done=96), rescue("c", 99, 1, done=50)], 30) == "bac"


def test_an_upload_goes_ahead_of_larger_copies_and_behind_smaller_ones():
    def restart(name, size, **more):
        return Standing(name, Urgency.RESTART, size_bytes=size, **more)

    images = [restart("a", 1000, due_s=1, worth_s=9), restart("b", 1000, due_s=2, worth_s=9)]
    assert names([*images, restart("u", 100), restart("v", 10**6), restart("w", 0)]) == "uabvw"


@pytest.mark.parametrize("seed", range(20))
def test_the_order_does_not_depend_on_which_transfer_a_server_saw_first(seed):
    draw = random.Random(seed)
    transfers = [
        Standing(f"{at},", draw.choice(list(Urgency)[:2]), 0, *map(draw.choice, ([9, 20, math.inf], [0, 5], [0, 50])))
        for at in range(30)
    ]
    assert names(transfers, 10) == names(draw.sample(transfers, 30), 10)
    assert sorted(names(transfers, 10).split(",")[:-1]) == sorted(map(str, range(30)))


def has_turn(place):
    return place.given is None or place.given.done()


def take_all(window, transfer):
    """The places that it is given at once."""
    taken = []
    while has_turn(place := window.ask(transfer)):
        taken.append(place)
    window.leave(place)
    return taken


def test_places_go_by_urgency_and_then_to_the_older_transfer(simulate):
    site, window, order = Site(1, 0), Window(1), []

    async def run():
        transfers = []
        for name, urgency in [(name, urgency) for name in "ba" for urgency in reversed(Urgency)]:
            transfers.append(site.servers[0].line.write(Hold(name, 1, urgency), urgency, Priority(size_bytes=10**9)))
            await asyncio.sleep(0.01)
        last, places = window.ask(Transfer(Urgency.RESCUE)), [window.ask(each) for each in reversed(transfers)]
        window.leave(places.pop())
        while places:
            window.leave(last)
            [last] = filter(has_turn, places)
            places.remove(last)
            order.append(last.transfer)
        assert order == sorted(transfers[1:], key=lambda each: each.urgency)

    simulate(site.run(run()))


@pytest.mark.parametrize(("messages_s", "places"), [(30, 3), (150, 15), (1000, 24), (5, 2)])
def test_periodic_work_keeps_only_a_short_queue_and_urgent_work_passes_it(simulate, messages_s, places):
    window, periodic, rescue = Window(24, delay_s=0.1), Transfer(Urgency.PERIODIC), Transfer(Urgency.RESCUE)

    async def run():
        taken = []
        for _ in range(600):
            taken += take_all(window, periodic)
            await asyncio.sleep(1 / messages_s)
            window.leave(taken.pop(0), CHUNK)
        taken += take_all(window, periodic)
        assert len(taken) == places
        assert len(take_all(window, rescue)) == min(places, 16 if places > 12 else 24)
        window.leave(taken.pop())
        assert not take_all(window, periodic)

    simulate(run())


@pytest.mark.parametrize("is_first_in_line", [False, True])
def test_a_repeated_request_waits_for_all_others_while_the_first_may_only_be_in_line(simulate, is_first_in_line):
    site, here, there = Site(1, 0), Window(1), Window(1)
    dear, cheap = (
        site.servers[0].line.write(Hold(str(worth_s)), Urgency.RESCUE, Priority(None, worth_s, 10**9))
        for worth_s in (9, 1)
    )

    async def run():
        busy = here.ask(cheap)
        if is_first_in_line:
            there.ask(cheap)
        there.ask(dear)
        repeat, usual = here.ask(dear, Kind.REPEAT), here.ask(cheap)
        here.leave(busy)
        assert (has_turn(usual), has_turn(repeat)) == (is_first_in_line, not is_first_in_line)

    simulate(site.run(run()))


def test_requests_that_are_all_slow_are_not_taken_for_hung_after_quick_ones(simulate):
    site = Site(1, 1000)

    async def run():
        await site.put("inputs", 80, 40, streams=1)
        site.servers[0].card.mb_s, began_s = 6, clock.now_s()
        await asyncio.gather(*(site.put(str(at), 24, 1000, worth_s=9 - at) for at in range(6)))
        assert site.ended_s["0"] - began_s < 2 * 4  # it needs 4 s, and with equal shares 24

    simulate(site.run(run()))


def test_dearer_cuts_overtake_those_that_got_their_notice_first(simulate):
    site = Site(1, 14)
    young = [site.put(name, 68, 1000, worth_s=10, due_in_s=18) for name in "xyz"]
    old = [later(1, site.put(name, 68, 1000, worth_s=70, due_in_s=18)) for name in "abc"]
    ended_s = simulate(site.run(*young, *old))
    assert max(ended_s[name] for name in "abc") < 19


@pytest.mark.parametrize(("servers", "node_mb_s"), [(1, 10), (1, 1000), (4, 20), (6, 100)])
def test_servers_stay_busy_however_slow_each_writer_is_and_the_first_still_ends_early(simulate, servers, node_mb_s):
    site, jobs = Site(servers, 100), 40 + 5 * servers
    ended_s = simulate(site.run(*(site.put(f"{at:03}", 200, node_mb_s, worth_s=1000 - at) for at in range(jobs))))
    least_s = jobs * 200 / (servers * 100)
    assert max(ended_s.values()) < 1.1 * least_s + 200 / node_mb_s  # the last may begin when all others have ended
    assert sum(ended_s.values()) / jobs < 0.65 * (least_s + 200 / node_mb_s)  # the best is 0.5
    assert site.requests < 5 * servers * max(ended_s.values())


def test_a_hung_writer_loses_its_places(simulate):
    site = Site(1, 100)

    async def hang():
        transfer = site.servers[0].line.write(Hold("hung"), Urgency.RESCUE, Priority(1.0, 1e9, 1000 * MB))
        for _ in range(100):
            site.servers[0].intake.ask(transfer)

    assert simulate(site.run(hang(), later(0.1, site.put("a", 1000, 1000))))["a"] < 10 + 10


def test_small_transfers_pass_a_large_one_and_leave_it_its_share(simulate):
    site, waits_s = Site(1, 10), []

    async def small(user):
        while "image" not in site.ended_s:
            began_s = clock.now_s()
            await site.put(f"{user}-{began_s}", 4, 1000, worth_s=0, urgency=Urgency.RESTART)
            waits_s.append(clock.now_s() - began_s)

    assert (
        simulate(site.run(site.put("image", 400, 1000), *(later(1, small(at)) for at in range(4))))["image"] < 2.3 * 40
    )
    assert waits_s[0] < 2 and max(waits_s) < 10


def test_the_order_outlasts_the_server_that_sums_and_a_new_order_reaches_every_server(simulate):
    site = Site(4, 10)

    async def meddle():
        await asyncio.sleep(2)
        site.servers[0].is_dead = True
        await asyncio.sleep(1)
        order = Tally(Hold("7").label, False, Urgency.RESCUE, Priority(None, 1e6, 200 * MB), (1, 1))
        site.servers[1].line.steer([order])
        await asyncio.sleep(3)
        [tally] = site.servers[1].line.steer([order]).transfers
        assert 40 * MB < tally.done_bytes < 120 * MB and tally.under_way

    puts = (site.put(str(at), 200, 1000, worth_s=100 - at, streams=16) for at in range(8))
    ended_s = simulate(site.run(meddle(), *puts))
    assert sorted(ended_s, key=ended_s.get)[:3] == ["7", "0", "1"]


@pytest.mark.parametrize(("mb_s", "node_mb_s", "nodes"), [(9, 1000, 1), (1000, 50, 1), (1000, 100, 8)])
def test_as_many_nodes_write_to_a_file_system_as_raise_its_rate(simulate, mb_s, node_mb_s, nodes):
    site, file_system, jobs = Site(2, 0), Card(mb_s), 80 if mb_s > 100 else 6
    mb = 4 * (30 * mb_s // (4 * jobs * nodes))
    writes = (
        site.write_packs(f"{at:02}", mb, node_mb_s, file_system, worth_s=99 - at, nodes=nodes) for at in range(jobs)
    )
    ended_s, least_s = simulate(site.run(*writes)), jobs * nodes * mb / mb_s
    assert max(ended_s.values()) < 1.1 * least_s + mb / node_mb_s
    assert sum(ended_s.values()) / jobs < 0.8 * least_s
    assert site.requests < 700 * max(ended_s.values())


@pytest.mark.parametrize(("mb_s", "least", "most"), [(9, 1, 2), (2000, 32, 32)])
def test_a_node_has_few_writes_under_way_unless_they_are_quick(simulate, mb_s, least, most):
    site, file_system, writing, counts = Site(1, 0), Card(mb_s), set(), []

    async def thread(turn, name):
        for _ in range(8):
            turn.begin()
            await turn.begin_write()
            writing.add(name)
            counts.append(len(writing))
            await send(CHUNK, file_system)
            writing.remove(name)
            turn.end_write(CHUNK)

    async def node():
        turn = Turn(site.fleet("node"), Hold("1"), Urgency.RESCUE, Priority())
        await asyncio.gather(*(thread(turn, at) for at in range(32)))

    simulate(site.run(node()))
    assert least <= max(counts) <= most


def test_turns_on_a_file_system_outlast_a_hung_node_and_the_server_that_gives_them(simulate):
    site, file_system = Site(2, 0), Card(20)

    async def meddle():
        Turn(site.fleet("node"), Hold("hung"), Urgency.RESCUE, Priority(None, 1e9, 1000 * MB)).begin()
        await asyncio.sleep(8)
        site.servers[0].is_dead = True

    writes = (site.write_packs(str(at), 200, 1000, file_system, worth_s=99 - at) for at in range(4))
    ended_s = simulate(site.run(meddle(), *writes))
    assert ended_s["0"] < 25 and ended_s["1"] < 35 and max(ended_s.values()) < 40 + 10  # each needs 10 s


@pytest.mark.parametrize(("urgency", "due_in_s"), [(Urgency.MOVE, None), (Urgency.RESCUE, 200)])
def test_a_periodic_cut_waits_for_a_file_system_without_end_only_while_others_race_a_kill(simulate, urgency, due_in_s):
    site, file_system = Site(1, 0), Card(10)
    urgent = (site.write_packs(str(at), 120, 1000, file_system, urgency=urgency, due_in_s=due_in_s) for at in range(10))
    periodic = later(1, site.write_packs("periodic", 40, 1000, file_system, urgency=Urgency.PERIODIC))
    ended_s = simulate(site.run(*urgent, periodic))["periodic"]
    assert (ended_s > 110) if due_in_s else (60 < ended_s < 80), ended_s


def test_a_source_hashes_a_cut_itself_once_no_copy_has_read_any_of_it_for_long(simulate):
    verifier, hashed = Verifier(), []

    async def verify(digests):
        hashed.extend((digest, clock.now_s()) for digest in digests)

    async def run():
        asyncio.get_running_loop().call_later(100, verifier.note_hashed, ["a"])
        assert await verifier.run({"a": CHUNK, "b": CHUNK}, verify, leaves_to_copy=True) == ["a"]

    simulate(run())
    assert hashed == [("b", pytest.approx(220))]


async def test_a_node_pauses_its_packs_while_a_more_urgent_one_writes(site):
    turns = []

    def turn(urgency):
        fleet = site.closing(Fleet(site.network("proxy", "a")))
        turns.append(Turn(fleet, Hold(urgency.name, 1, 1), urgency, Priority(size_bytes=1 << 30)))
        turns[-1].begin()
        return turns[-1]

    async def until(*expected):
        """A byte at a time keeps a turn, and is too little to show that more writers would raise the rate."""
        async with asyncio.timeout(120):
            while (periodic.may_write, move.may_write) != expected:
                for each in filter(Turn.try_to_begin_write, turns):
                    each.end_write(1)
                await asyncio.sleep(0.01)

    periodic, move = turn(Urgency.PERIODIC), turn(Urgency.MOVE)
    await until(False, True)
    rescue = turn(Urgency.RESCUE)
    await until(False, False)
    rescue.end()
    await until(False, True)
    move.end()
    await until(True, True)
