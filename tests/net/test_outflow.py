"""Which copies a gateway lets onto a link, and how fast. The link and the clock are models."""

import random
import socket
from collections import deque

import pytest

from towline.protocol.transfers import Bulk, Urgency
from towline.site.gateway import outflow
from towline.site.gateway.outflow import Flow, Outflow

STEP_S = 0.001


class Connection:
    """A TCP socket that sends all that it is given, unless it `is_stuck`."""

    def __init__(self, gateway, urgency=Urgency.PERIODIC, is_paced=True):
        self.flow = Flow(gateway, self, Bulk(urgency, is_paced))
        self.unsent = self.acked = self.round_trip_s = 0
        self.is_stuck = False

    def getsockopt(self, level, option, size):
        assert (level, option) == (socket.IPPROTO_TCP, socket.TCP_INFO)
        return outflow._TCP_INFO.pack(int(self.round_trip_s * 1e6), int(self.acked), int(self.unsent))

    def fill(self):
        while size := min(self.flow.outflow.allowance(self.flow), (4 << 20) - self.unsent):
            self.unsent += size
            self.flow.outflow.note_written(self.flow, size)


class Link:
    """One queue of at most 50 ms, behind which the sockets wait."""

    def __init__(self, monkeypatch, bytes_s, round_trip_s=0.02):
        self.now_s, self.bytes_s, self.round_trip_s = 1000.0, bytes_s, round_trip_s
        self.others_delay_s = lambda: 0.0
        self._free_at_s, self._acks = 0.0, deque()
        monkeypatch.setattr(outflow, "now_s", lambda: self.now_s)

    def run(self, connections, for_s):
        """Returns each connection's share of the link, and the 99th percentile of the queue's delay."""
        before, delays_s = [each.acked for each in connections], []
        for _ in range(round(for_s / STEP_S)):
            self.now_s += STEP_S
            while self._acks and self._acks[0][0] <= self.now_s:
                at_s, sent_s, each, size = self._acks.popleft()
                each.acked, each.round_trip_s = each.acked + size, at_s - sent_s + self.others_delay_s()
            for each in connections:
                each.fill()
                if not each.is_stuck and each.unsent and self._free_at_s < self.now_s + 0.05:
                    size = min(each.unsent, max(64 << 10, int(2 * self.bytes_s * STEP_S)))
                    self._free_at_s = max(self._free_at_s, self.now_s) + size / self.bytes_s
                    self._acks.append((self._free_at_s + self.round_trip_s, self.now_s, each, size))
                    each.unsent -= size
            delays_s.append(max(0.0, self._free_at_s - self.now_s))
        shares = [(each.acked - was) / for_s / self.bytes_s for each, was in zip(connections, before, strict=True)]
        return shares, sorted(delays_s)[int(0.99 * len(delays_s))]


@pytest.mark.parametrize("bytes_s", [30e6, 250e6, 1250e6])
@pytest.mark.parametrize("gateways", [1, 3])
def test_paced_copies_find_the_links_rate_and_keep_its_queue_short(monkeypatch, bytes_s, gateways):
    link, streams = Link(monkeypatch, bytes_s), 2 + int(bytes_s / 200e6)
    connections = [Connection(gateway) for gateway in [Outflow() for _ in range(gateways)] for _ in range(streams)]
    link.run(connections, 2)
    shares, delay_s = link.run(connections, 5)
    assert sum(shares) > 0.85 and delay_s < 0.006 + (256 << 10) / bytes_s


def test_paced_copies_follow_a_link_that_slows_and_recovers(monkeypatch):
    link, connections = Link(monkeypatch, 250e6), [Connection(Outflow())]
    for link.bytes_s in (250e6, 50e6, 200e6):
        link.run(connections, 4)
        shares, delay_s = link.run(connections, 3)
        assert shares[0] > 0.85 and delay_s < 0.008


@pytest.mark.parametrize("kind", ["steady", "jittery"])
def test_delay_that_others_cause_does_not_starve_a_paced_copy(monkeypatch, kind):
    link, connections, luck = Link(monkeypatch, 200e6), [Connection(Outflow())], random.Random(1)
    link.run(connections, 0.05)
    link.others_delay_s = (lambda: 0.03) if kind == "steady" else (lambda: luck.uniform(0, 0.02))
    link.run(connections, 10)
    assert link.run(connections, 5)[0][0] > 0.5


@pytest.mark.parametrize("is_paced", [False, True])
def test_the_most_urgent_copy_has_the_link_and_the_others_a_trickle(monkeypatch, is_paced):
    link, gateway = Link(monkeypatch, 100e6), Outflow()
    connections = [Connection(gateway, urgency, is_paced) for urgency in reversed(Urgency)]
    while connections:
        link.run(connections, 1.5)
        *others, urgent = link.run(connections, 2)[0]
        assert urgent > 0.85 and all(0 < share < 0.01 for share in others)
        connections.pop()


def test_an_urgent_copy_that_is_stuck_holds_up_no_other(monkeypatch):
    link, gateway = Link(monkeypatch, 100e6), Outflow()
    periodic, rescue = (Connection(gateway, urgency, False) for urgency in (Urgency.PERIODIC, Urgency.RESCUE))
    link.run([periodic, rescue], 1)
    rescue.is_stuck = True
    link.run([periodic, rescue], 0.5)
    assert link.run([periodic, rescue], 1)[0][0] > 0.9
