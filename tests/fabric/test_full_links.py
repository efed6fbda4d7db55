"""A stream that waits behind others on a full link is not taken for stuck. Time is simulated."""

import os
from collections import deque

import pytest

from towline.pilot.fabric.router.congestion import Congestion
from towline.pilot.fabric.router.control import Routes
from towline.pilot.fabric.router.lanes_out import LanesOut
from towline.pilot.fabric.router.loop import Loop
from towline.pilot.fabric.router.ordered_stream import Lane

NEAR, FAR = range(1, 8), range(8, 16)
ROUTES = Routes(node=0, node_of=[], sites=[[0, *NEAR], [*FAR]], gateways=2, planes=2)


class Node:
    """Its planes share one link, which carries a packet in each tenth of a second, first come first served."""

    def __init__(self):
        congestion = Congestion(ROUTES.sites)
        self.planes = [LanesOut(Loop(), lambda _: None, ROUTES, congestion) for _ in range(ROUTES.planes)]
        self.now_s, self.queue = 1000.0, deque()

    def add_lane(self, plane, node, *, is_broken=False):
        sender = self.planes[plane].senders[node]
        lane = Lane(lambda _: None if is_broken else self.queue.append((sender, lane)))
        sender.add(lane, self.now_s)

    def send(self, plane, node, packets, *, is_broken=False):
        if not (sender := self.planes[plane].senders[node]).lanes:
            self.add_lane(plane, node, is_broken=is_broken)
        for _ in range(packets):
            sender.send(bytearray(100), self.now_s)
        self.planes[plane].busy.add(node)

    def run(self, seconds, *, is_cut=False):
        """Returns the nodes that were called stuck meanwhile."""
        stuck = set()
        for _ in range(round(10 * seconds)):
            self.now_s += 0.1
            if self.queue and not is_cut:
                sender, lane = self.queue.popleft()
                sender.acknowledge(lane, lane.acknowledged + 1, self.now_s)
            stuck.update(*(plane.tick(self.now_s) for plane in self.planes))
        return stuck


@pytest.fixture
def loaded():
    """A node that has 48 s of packets for the other site."""
    node = Node()
    for plane in range(2):
        for peer in FAR[:6]:
            node.send(plane, peer, 40)
    return node


def test_streams_that_wait_for_their_turn_are_not_stuck_even_behind_another_plane(loaded):
    assert not loaded.run(29)


def test_a_full_link_that_is_cut_is_reported(loaded):
    assert not loaded.run(3)
    assert loaded.run(5, is_cut=True) == set(FAR[:6])


def test_a_broken_way_is_reported_though_the_link_stays_full(loaded):
    loaded.send(0, NEAR[0], 1, is_broken=True)
    loaded.send(0, FAR[-1], 1, is_broken=True)
    assert loaded.run(2) == {NEAR[0]}
    assert FAR[-1] in loaded.run(30)


def test_neither_prompt_traffic_nor_an_earlier_outage_hides_a_broken_way():
    node = Node()
    node.send(0, FAR[0], 1)
    assert node.run(20, is_cut=True) == {FAR[0]}
    node.send(0, FAR[1], 1, is_broken=True)
    for _ in range(15):
        node.send(0, FAR[0], 1)
        stuck = node.run(0.1)
    assert stuck == {FAR[1]}


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_the_processes_of_a_router_share_what_each_has_seen():
    congestion = Congestion(ROUTES.sites)
    if not (child := os.fork()):
        try:
            congestion.note_acknowledgement(FAR[0], 2.0, 1000.0)
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    assert congestion.is_full(FAR[1], 1000.5) and not congestion.is_full(NEAR[0], 1000.5)
