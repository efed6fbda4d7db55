"""Who fetches what. Hosts here are cards on a simulated clock, shared equally by the fetches that use them."""

import itertools
import random
from collections import Counter
from dataclasses import dataclass

import pytest

from towline.protocol.store import Hold
from towline.protocol.transfers import Urgency
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.server import line
from towline.store.server.copies import dealer, loads, second_source, wants
from towline.store.server.copies.wants import Carrier, Holder, Want

STEP_S, CARD = 0.02, 10e6
_names = itertools.count()


@dataclass(eq=False)
class Host:
    site: str
    index: int
    bytes_s: float = CARD
    suspect: bool = False
    is_full: bool = False

    def is_suspect(self):
        return self.suspect

    def is_hung(self):
        return False

    def is_in_trouble(self):
        return self.suspect


class Sites:
    """It stands in for the fleet too."""

    def __init__(self, monkeypatch, sources=8, targets=8):
        self.now_s = 0.0
        for module in (dealer, loads, line, wants):
            monkeypatch.setattr(module, "now_s", lambda: self.now_s)
        self.hosts = {site: [Host(site, at) for at in range(count)] for site, count in (("a", sources), ("b", targets))}
        self.servers = self.responsive = self.hosts.__getitem__
        self.dealer = dealer.Dealer(self, "b", lambda _: loads.Route(rtt_s=0.02))
        self.left_bytes, self.dealt, self.ended_s = {}, [], {}
        self.calls_s = 0.0  # that pass before a fetch's bytes begin to move

    def is_slow(self, _):
        return False

    def want(self, chunks, urgency=Urgency.RESTART, sources=None, offered=None, digests=None):
        transfer = line.Transfer(urgency)
        want, holders = Want(transfer, offered), itertools.cycle(sources or self.hosts["a"])
        for digest in digests or [str(next(_names)) for _ in range(chunks)]:
            self.dealer.add(want, digest, Holder(next(holders), MAX_CHUNK_BYTES))
        return want

    def step(self):
        self.dealer.review()
        for share in self.dealer.deal():
            self.dealt.append(share)
            if share.target.is_full:
                self.dealer.end(share, StoreError("its disk is full", "full"))
            else:
                self.left_bytes[share] = share.size_bytes
        self.now_s += STEP_S
        for share, bytes_s in self.rates().items():
            self.left_bytes[share] -= STEP_S * bytes_s
            if self.left_bytes[share] <= 0:
                del self.left_bytes[share]
                self.dealer.note_received(share, list(share.sizes), [], None)
                self.dealer.note_here(share.target, share.sizes)
                self.dealer.end(share, None)
        for want in [want for want in self.dealer.wants if want.is_over]:
            self.ended_s[want] = self.now_s
            self.dealer.close(want)

    def rates(self):
        """As TCP shares cards: what a fetch cannot use at one end goes to the others there."""
        rates, spare = {}, {host: host.bytes_s for hosts in self.hosts.values() for host in hosts}
        begun = [share for share in self.left_bytes if self.now_s >= share.began_s + self.calls_s]
        while unset := [share for share in begun if share not in rates]:
            users = Counter(host for share in unset for host in (share.source, share.target))
            tightest = min(users, key=lambda host: spare[host] / users[host])
            bytes_s = spare[tightest] / users[tightest]
            for share in [share for share in unset if tightest in (share.source, share.target)]:
                rates[share] = bytes_s
                spare[share.source] -= bytes_s
                spare[share.target] -= bytes_s
        return rates

    def run(self, until_s=None):
        while self.dealer.wants and self.now_s < (until_s or 600):
            self.step()
        assert until_s or not self.dealer.wants
        return self.now_s

    def fetched(self):
        return Counter(digest for share in self.dealt for digest in share.sizes)


@pytest.fixture
def sites(monkeypatch):
    return Sites(monkeypatch)


@pytest.mark.parametrize(("sources", "targets"), [(1, 1), (1, 8), (8, 1), (8, 8), (15, 4), (3, 15)])
def test_equal_hosts_are_kept_busy_and_fetch_each_chunk_once(monkeypatch, sources, targets):
    sites = Sites(monkeypatch, sources, targets)
    sites.want(chunks := 30 * min(sources, targets))
    assert sites.run() < 1.15 * chunks * MAX_CHUNK_BYTES / (CARD * min(sources, targets))
    assert set(sites.fetched().values()) == {1} and not len(sites.dealer)


@pytest.mark.parametrize("calls_s", [0.0, 0.1, 0.15])
def test_fast_cards_are_filled_though_the_calls_around_each_fetch_are_slow(monkeypatch, calls_s):
    sites = Sites(monkeypatch, 2, 2)
    sites.calls_s = calls_s
    for host in itertools.chain(*sites.hosts.values()):
        host.bytes_s = 300e6
    sites.want(chunks := 6000)
    assert sites.run() < 1.25 * chunks * MAX_CHUNK_BYTES / (2 * 300e6)


@pytest.mark.parametrize(("cuts", "chunks"), [(80, 24), (30, 40)])
def test_a_storm_of_small_cuts_fills_the_cards_though_the_calls_around_each_fetch_are_slow(monkeypatch, cuts, chunks):
    sites = Sites(monkeypatch, 2, 2)
    sites.calls_s = 0.4
    for host in itertools.chain(*sites.hosts.values()):
        host.bytes_s = 110e6
    for _ in range(cuts):
        sites.want(chunks)
    assert sites.run() < 1.3 * cuts * chunks * MAX_CHUNK_BYTES / (2 * 110e6)


def test_fetches_grow_even_if_the_first_ones_are_nearly_all_calls(monkeypatch):
    sites = Sites(monkeypatch, 2, 2)
    sites.calls_s = 0.8
    for host in itertools.chain(*sites.hosts.values()):
        host.bytes_s = 110e6
    for _ in range(20):
        sites.want(40)
    assert sites.run() < 2 * 20 * 40 * MAX_CHUNK_BYTES / (2 * 110e6)


def test_a_source_keeps_to_few_targets(sites):
    sites.want(400)
    sites.run()
    assert len({(share.source, share.target) for share in sites.dealt}) == 2 * len(sites.hosts["a"])


@pytest.mark.parametrize("seed", range(5))
def test_uneven_targets_each_carry_what_they_can(sites, seed):
    draw = random.Random(seed)
    for source in sites.hosts["a"]:
        source.bytes_s = 2 * CARD
    for target in sites.hosts["b"]:
        target.bytes_s = CARD * draw.choice([0.1, 0.2, 0.5, 1, 1, 1])
    sites.want(400)
    assert sites.run() < 1.3 * 400 * MAX_CHUNK_BYTES / sum(target.bytes_s for target in sites.hosts["b"])


@pytest.mark.parametrize("pause_s", [5, 15, 40])
def test_a_target_that_was_slow_is_not_tried_again_with_the_last_pieces(sites, pause_s):
    (slow := sites.hosts["b"][3]).bytes_s /= 5
    sites.want(100)
    sites.now_s, sites.dealt = sites.run() + pause_s, []
    sites.want(8)
    sites.run()
    assert slow not in {share.target for share in sites.dealt}


@pytest.mark.parametrize("share", [0.0, 0.01])
def test_the_last_pieces_of_a_target_that_has_slowed_down_are_repeated(sites, share):
    sites.want(256)
    sites.run(until_s=5)
    sites.hosts["b"][3].bytes_s *= share
    assert sites.run() < 1.3 * 256 * MAX_CHUNK_BYTES / (7 * CARD)
    assert sites.fetched().total() <= 256 + 4


@pytest.mark.parametrize("slowed", [1, 8], ids=["one source", "the whole link"])
def test_little_is_repeated_where_no_target_is_to_blame(sites, slowed):
    sites.want(128)
    sites.run(until_s=3)
    for source in sites.hosts["a"][:slowed]:
        source.bytes_s /= 10
    sites.run()
    assert sites.fetched().total() <= 128 + 1


def test_the_most_urgent_copy_ends_first_and_one_with_a_stuck_source_holds_up_nobody(sites):
    frozen, *others = sites.hosts["a"]
    frozen.bytes_s = 0
    stuck = sites.want(20, Urgency.RESCUE, [frozen])
    pulls = [sites.want(56, urgency, others) for urgency in (Urgency.REPAIR, Urgency.PERIODIC, Urgency.RESTART)]
    sites.run(until_s=15)
    assert list(sites.ended_s) == pulls[::-1] and not stuck.is_over
    assert sites.ended_s[pulls[-1]] < 1.5 * 56 * MAX_CHUNK_BYTES / (7 * CARD)


def test_cuts_that_are_being_written_share_the_hosts_and_a_stored_one_passes_them(sites):
    offered = [sites.want(80, offered=Hold(name, 1, 1)) for name in "abc"]
    stored = sites.want(40)
    last_s = sites.run()
    assert sites.ended_s[stored] < 0.25 * last_s and all(sites.ended_s[want] > 0.8 * last_s for want in offered)


def test_a_shared_chunk_is_fetched_once_and_does_not_wait_for_the_copy_that_wanted_it_first(sites):
    periodic = sites.want(200, Urgency.PERIODIC)
    sites.run(until_s=1)
    urgent = sites.want(0, digests=list(periodic.missing)[-16:])
    sites.run()
    assert sites.ended_s[urgent] < 3 and set(sites.fetched().values()) == {1}
    assert len(urgent.stored_at) == 16 and len(periodic.stored_at) == 200


@pytest.mark.parametrize(("urgency", "times"), [(Urgency.PERIODIC, 1), (Urgency.MOVE, 2)])
def test_only_a_more_urgent_copy_gives_up_on_a_fetch_that_is_held_back(sites, urgency, times):
    sites.hosts["a"][0].bytes_s = 0
    sites.want(0, Urgency.PERIODIC, digests=["chunk"])
    sites.step()
    sites.want(0, urgency, digests=["chunk"])
    sites.run(until_s=10)
    assert sites.fetched()["chunk"] == times


def test_a_silent_source_is_tried_once_and_its_chunks_are_looked_for_elsewhere(sites):
    source = sites.hosts["a"][0]
    source.bytes_s = 0
    pulls = [sites.want(16) for _ in range(10)]
    sites.step()
    source.suspect, asked = True, sum(share.source is source for share in sites.dealt)
    sites.run(until_s=20)
    assert sum(share.source is source for share in sites.dealt) == asked
    assert all(len(pull.missing) == len(pull.homeless) == 2 for pull in pulls)


def test_a_source_fails_a_copy_only_once_two_targets_have_not_reached_it(sites):
    pull, offer, error = sites.want(1), sites.want(1, offered=Hold("1", 1, 1)), StoreError("out of reach")
    targets = set()
    for _ in range(2):
        assert not pull.failed_sources
        for share in sites.dealer.deal():
            targets.add((share.want, share.target))
            sites.dealer.note_received(share, [], [], error)
            sites.dealer.end(share, None)
    assert len(targets) == 4 and list(pull.failed_sources.values()) == [error] and pull.homeless and offer.is_over


def test_a_copy_fails_only_when_every_target_is_full(sites):
    for target in sites.hosts["b"][1:]:
        target.is_full = True
    fitting = sites.want(8)
    sites.run()
    sites.hosts["b"][0].is_full = True
    refused = sites.want(8)
    sites.run()
    assert not fitting.failure and set(fitting.stored_at.values()) == {0} and refused.failure.code == "full"


def test_what_a_node_waits_for_is_dealt_to_that_node(sites):
    want = sites.want(64)
    awaited = list(want.missing)[::3]
    sites.hosts["b"][5].bytes_s *= 10  # the node has a card of its own
    sites.dealer.await_at(Carrier(sites.hosts["b"][5], "node"), awaited)
    sites.run()
    carried = [digest for share in sites.dealt if share.carrier == "node" for digest in share.sizes]
    assert sorted(carried) == sorted(awaited) and {want.stored_at[digest] for digest in carried} == {5}


@pytest.mark.parametrize(("near", "far", "most_s"), [(0.05, 1, 1.3), (1, 0.05, 1.3), (1, 1, 0.65)])
def test_a_restore_uses_the_links_of_both_holders_as_each_proves_able(monkeypatch, near, far, most_s):
    """The rates and the time are as shares of those of one sound link."""
    sites = Sites(monkeypatch, sources=1)
    monkeypatch.setattr(second_source, "now_s", lambda: sites.now_s)
    sites.hosts["a"][0].bytes_s, sites.hosts["c"] = near * CARD, [Host("c", 0, far * CARD)]
    want = sites.want(100)
    second = second_source.SecondSource(sites.dealer, want, "ac")
    while sites.dealer.wants:
        for site, digests in second.offers().items():
            second.take(site, dict.fromkeys(digests, Holder(sites.hosts[site][0], MAX_CHUNK_BYTES)))
        sites.run(sites.now_s + second_source.LOOK_S)
    assert sites.now_s < most_s * 100 * MAX_CHUNK_BYTES / CARD
    assert sites.fetched().total() <= 106
