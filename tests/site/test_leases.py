"""The agent never says Gone while a rank of that incarnation may still hold a lease."""

import random

import pytest

from tests.support.agent_rig import RUN, TIMING, Rig, launch_of
from towline.protocol.base import Incarnation
from towline.protocol.orders import Accepted, Broken, CutStored, Gone, Launch, Started, Stop, TakeCut
from towline.protocol.pilot import NodeLease, NodeReports
from towline.protocol.providers import Listed
from towline.protocol.site import SiteOrders
from towline.site import events as ev
from towline.site.saved_state import SavedState

A, B = ("p", 0), ("p", 1)


@pytest.fixture
def rig():
    rig = Rig()
    rig.run_pilot("p", nodes=2)
    rig.launch(RUN, A, B)
    assert rig.lease(A).incarnations == rig.lease(B).incarnations == [RUN]
    return rig


def stop(rig):
    rig.leased.remove(RUN)
    rig.order(Stop(incarnation=RUN))


def test_a_node_lease_ends_before_the_sites_and_counts_from_the_request(rig):
    rig.renews = False
    rig.advance(1.5)  # a renewal has been asked for by now
    rig.advance(5)
    rig.give(ev.Renewal(ev.SiteLease(term=1, lease_s=TIMING.lease_s, incarnations=[RUN], nodes=[[A, B]])))
    assert 0 < rig.lease(A).lease_s < TIMING.lease_s - 5
    rig.advance(TIMING.lease_s - 5)
    assert rig.lease(A).incarnations == []


def test_a_node_outside_the_launch_gets_no_lease_and_is_not_heard(rig):
    rig.run_pilot("zombie")
    stranger = ("zombie", 0)
    assert rig.lease(stranger).incarnations == []
    assert Stop(incarnation=RUN) in rig.inbox(stranger)
    rig.say(stranger, NodeReports(reports=[CutStored(incarnation=RUN, cut=1, root="0" * 64, sites=["here"])]))
    rig.advance(1)
    assert rig.reports == [] and rig.lease(A).incarnations == [RUN]


def test_the_same_epoch_goes_on_after_an_outage(rig):
    rig.give(ev.Disconnection())
    rig.say(A, NodeReports(reports=[Started(incarnation=RUN)]))
    rig.advance(3 * TIMING.lease_s)
    assert rig.lease(A).incarnations == []
    rig.connect()
    assert rig.lease(A).incarnations == [RUN]
    assert rig.hello.reports == [Accepted(incarnation=RUN), Started(incarnation=RUN)] and not rig.told(Gone | Broken)


def test_gone_follows_the_last_nodes_word_and_the_reports_before_it(rig):
    stop(rig)
    assert rig.lease(A).incarnations == []
    cut = CutStored(incarnation=RUN, cut=1, root="0" * 64, sites=["here"])
    rig.say(A, NodeReports(reports=[cut, Gone(incarnation=RUN)]))
    rig.advance(1)
    assert rig.reports == [cut]
    rig.say(B, NodeReports(reports=[Gone(incarnation=RUN)]))
    assert rig.reports == [cut, Gone(incarnation=RUN)]


def test_the_end_of_a_lifeline_proves_death_at_once(rig):
    rig.lose(A, died=True)
    rig.lose(B, died=True)
    stop(rig)
    assert rig.pilots["p"].end == "lost" and [type(report) for report in rig.reports] == [Broken, Gone]


@pytest.mark.parametrize("from_the_start", [True, False])
def test_a_firewall_proves_nothing(from_the_start):
    rig = Rig()
    rig.firewalled = {A} if from_the_start else set()
    rig.run_pilot("p")
    rig.launch(RUN, A)
    lease = rig.lease(A)
    rig.firewalled = {A}
    rig.lose(A, died=False)
    stop(rig)
    rig.advance(lease.lease_s)
    assert not rig.told(Gone)


@pytest.mark.parametrize("outage_s", [1, TIMING.lease_s + 1])
def test_a_coordinator_in_doubt_renews_only_a_lease_that_has_not_ended(rig, outage_s):
    rig.give(ev.Disconnection())
    rig.advance(outage_s)
    rig.unbroken_only = True
    rig.connect()
    rig.advance(2 * TIMING.lease_s)
    assert rig.lease(A).incarnations == ([RUN] if outage_s < TIMING.lease_s else [])
    rig.unbroken_only = False
    rig.advance(2)
    assert rig.lease(A).incarnations == [RUN]


def test_a_lease_for_an_incarnation_that_has_gone_or_never_comes_is_answered_with_broken(rig):
    stop(rig)
    for node in (A, B):
        rig.say(node, NodeReports(reports=[Gone(incarnation=RUN)]))
    rig.leased = [RUN, unknown := Incarnation("2", 1)]
    rig.advance(TIMING.patience_s - 5)
    assert {report.incarnation for report in rig.told(Broken)} == {RUN}
    rig.advance(10)
    assert {report.incarnation for report in rig.told(Broken)} == {RUN, unknown}


def test_a_lifeline_that_broke_is_tied_again(rig):
    rig.lifelines.remove(A)
    rig.give(ev.LifelineEnd(A, died=False))
    rig.advance(1)
    assert A in rig.lifelines and rig.pilots["p"].state == "running"


def test_a_launch_is_accepted_once_every_node_lists_it_and_a_deaf_node_is_lost():
    rig, other = Rig(), Incarnation("2", 1)
    rig.run_pilot("p", nodes=2)
    rig.launch(RUN, A, B)
    rig.lease(A), rig.advance(1)
    assert rig.accepted == []
    rig.lease(B), rig.advance(TIMING.patience_s)
    assert (rig.accepted, rig.pilots["p"].state) == ([RUN], "running")
    rig.launch(other, A, B)
    rig.lease(A, other), rig.advance(TIMING.patience_s / 2 + 2 * TIMING.proxy_renewal_s)
    assert rig.pilots["p"].detail == "node 1 does not acknowledge a launch"
    assert [node.is_lost for node in rig.pilots["p"].nodes] == [False, True]


def test_the_queues_word_is_no_proof(rig):
    rig.queue["p"] = Listed(id="p", state="ended", nodes=2, end="expired")
    while rig.pilots["p"].state != "ended":
        lease, granted_s = rig.lease(A), rig.now_s
        rig.advance(0.1)
    stop(rig)
    rig.advance(granted_s + lease.lease_s - rig.now_s)
    assert not rig.told(Gone)
    rig.advance(TIMING.lease_s / 10)
    assert rig.told(Gone)


def test_a_restarted_agent_assumes_a_full_lease(rig):
    rig.disk = SavedState()
    rig.start()
    rig.connect()
    stop(rig)
    rig.advance(TIMING.lease_s - 0.1)
    assert not rig.told(Gone)
    rig.advance(1)
    assert rig.told(Gone)


def test_a_restarted_agent_assumes_the_longest_lease_that_the_coordinator_may_have_granted(rig):
    rig.disk, rig.longest_lease_s = SavedState(), 5 * TIMING.lease_s
    rig.start()
    rig.connect()
    stop(rig)
    rig.advance(5 * TIMING.lease_s - 0.1)
    assert not rig.told(Gone)
    rig.advance(1)
    assert rig.told(Gone)


def test_with_a_standby_each_new_connection_assumes_a_full_lease():
    rig = Rig(has_standby=True)
    rig.give(ev.Disconnection())
    rig.advance(100)
    rig.connect()
    rig.order(Stop(incarnation=RUN))
    rig.advance(TIMING.lease_s - 0.1)
    assert not rig.told(Gone)


def test_a_restarted_agent_leases_to_what_its_proxies_bring_and_finds_the_lead(rig):
    rig.start()
    for node in (A, B):
        rig.join(node, incarnations=[RUN])
    rig.connect()
    rig.order(TakeCut(incarnation=RUN, cut=1))
    assert rig.hello.incarnations == rig.lease(B).incarnations == [RUN]
    assert rig.inbox(A) == [TakeCut(incarnation=RUN, cut=1)]


def test_a_stopped_epoch_is_never_launched_or_leased_again(rig):
    rig.order(Stop(incarnation=RUN))
    rig.advance(2 * TIMING.lease_s)
    rig.inbox(A).clear()
    rig.order(launch_of(RUN, A, B))
    assert rig.lease(A).incarnations == []
    assert rig.inbox(A) == [Stop(incarnation=RUN)]


def test_a_coordinator_that_is_behind_is_refused_even_after_a_restart(rig):
    rig.term = 5
    rig.launch(Incarnation("1", 3), A)
    rig.start()
    rig.join(A)
    rig.term = 4
    rig.connect()
    assert "term 4" in rig.hung_up and (rig.hello.highest_term, rig.hello.highest_epochs) == (5, {"1": 3})
    rig.term = 6
    rig.connect()
    rig.launch(Incarnation("1", 2), A)
    assert not rig.inbox(A) and rig.lease(A, Incarnation("1", 2)).incarnations == []


def test_no_launch_leaves_before_the_write_of_its_epoch_has_ended(rig):
    other = Incarnation("2", 1)
    held = rig.state.handle(SiteOrders(term=rig.term, orders=[launch_of(other, A)]), rig.now_s)
    (save,) = [each for each in held if isinstance(each, ev.Save)]
    assert save.memory.highest_epochs["2"] == 1 and "Launch(" not in repr(held)
    assert "Launch(" in repr(rig.state.handle(ev.SaveResult(None), rig.now_s))


def test_a_full_disk_stops_no_launch_and_lets_no_old_epoch_in(rig):
    rig.disk_full = True
    rig.inbox(A).clear()
    rig.launch(Incarnation("2", 3), A)
    assert [type(order) for order in rig.inbox(A)] == [Launch] and "no space" in rig.problem
    rig.inbox(A).clear()
    rig.launch(Incarnation("2", 2), A)
    assert not rig.inbox(A) and rig.lease(A, Incarnation("2", 2)).incarnations == []
    rig.disk_full = False
    rig.advance(2)
    assert rig.disk.highest_epochs["2"] == 3 and rig.problem is None


def test_a_rush_of_news_is_batched(rig):
    told = [
        instruction
        for cut in range(1000)
        for instruction in rig.state.handle(
            ev.FromProxy(rig.links[A], NodeReports(reports=[CutStored(incarnation=RUN, cut=cut, root="", sites=[])])),
            rig.now_s + cut * 1e-5,
        )
        if isinstance(instruction, ev.Tell)
    ]
    assert 1 <= len(told) <= 3


@pytest.mark.parametrize("seed", range(60))
def test_gone_is_true_through_random_faults(seed):
    luck, rig = random.Random(seed), Rig(has_standby=seed % 2 == 1)
    nodes = [(f"p{pilot}", node) for pilot in range(6) for node in range(2)]
    for pilot in range(6):
        rig.run_pilot(f"p{pilot}", nodes=2)
    held = {node: {} for node in nodes}  # what each living proxy has, and until when it believes that it may run
    epochs, stopped, connected = dict.fromkeys("123", 0), set(), True

    def listen(node):
        while node in rig.beating and rig.inbox(node):
            order = rig.inbox(node).pop(0)
            if isinstance(order, Launch):
                held[node].setdefault(order.incarnation, 0.0)
            elif isinstance(order, Stop):
                held[node].pop(order.incarnation, None)
                rig.say(node, NodeReports(reports=[Gone(incarnation=order.incarnation)]))
        if node in rig.beating:
            for incarnation in list(held[node]):
                lease = rig.lease(node, incarnation)
                if isinstance(lease, NodeLease) and lease.incarnations:
                    held[node][incarnation] = max(held[node][incarnation], rig.now_s + lease.lease_s)

    for _ in range(150):
        node, job, draw = luck.choice(list(held)), luck.choice("123"), luck.random()
        current = Incarnation(job, epochs[job])
        if draw < 0.2 and connected and current not in rig.leased:
            epochs[job] += 1
            rig.launch(Incarnation(job, epochs[job]), *luck.sample(nodes, 3))
        elif draw < 0.35 and current in rig.leased:
            rig.leased.remove(current)
            stopped.add(current)
        elif draw < 0.5 and node in rig.beating:
            rig.lose(node, died=luck.choice([False, None]))
        elif draw < 0.7 and node not in rig.beating:
            rig.join(node, incarnations=list(held[node]))
        elif draw < 0.72 and len(held) > 4 and node in rig.beating:
            del held[node]
            rig.lose(node, died=True)
        elif draw < 0.76:
            rig.disk, connected = luck.choice([rig.disk, SavedState()]), False
            rig.start()
        elif not connected:
            rig.connect()
            connected = True
        if connected:
            rig.order(*(Stop(incarnation=each) for each in sorted(stopped)))
        for node in held:
            listen(node)
        for _ in range(luck.randrange(8)):
            for gone in {report.incarnation for report in rig.told(Gone)}:
                assert all(leases.get(gone, 0.0) <= rig.now_s for leases in held.values())
                stopped.discard(gone)
            rig.advance(0.5)
    rig.connect()
    rig.order(*(Stop(incarnation=each) for each in sorted(stopped)))
    rig.advance(TIMING.lease_s + 1)
    assert stopped <= {report.incarnation for report in rig.told(Gone)}


@pytest.mark.parametrize(
    ("term", "revision", "unbroken_only", "is_covered"),
    [(1, 8, False, True), (1, 7, False, False), (1, 6, False, False), (2, 8, False, False), (1, 8, True, False)],
)
def test_a_launch_is_covered_by_a_lease_only_if_it_was_decided_after_that_was_granted(
    term, revision, unbroken_only, is_covered
):
    """An older one may have been stopped since, and the coordinator would not wait for this lease to end."""
    rig = Rig()
    rig.run_pilot("p", nodes=2)
    rig.renews = False
    rig.advance(1.5)
    lease = ev.SiteLease(term=1, lease_s=TIMING.lease_s, incarnations=[], nodes=[], revision=7)
    lease.unbroken_only = unbroken_only
    rig.give(ev.Renewal(lease))
    rig.give(SiteOrders(term=term, revision=revision, orders=[launch_of(RUN, A)]))
    assert rig.lease(A).incarnations == [RUN] * is_covered
    assert rig.lease(B).incarnations == []
    rig.advance(TIMING.lease_s)
    assert rig.lease(A).incarnations == []
