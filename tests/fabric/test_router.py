"""The router's parts on their own: the trunk on a simulated network, and its decoders under random input."""

import contextlib
import random
import socket
import struct
from collections import deque

import pytest

from towline.pilot.fabric.router.inbound import Deliveries
from towline.pilot.fabric.router.node_file import Limits, NodeFile
from towline.pilot.fabric.router.ordered_stream import Lane, Receiver, Sender
from towline.pilot.fabric.router.packets import NUMBER
from towline.pilot.fabric.router.warm_ups import WarmUps
from towline.pilot.fabric.router.wire import MAX_FRAME_BYTES, Wire
from towline.pilot.run_directory import RunPath

KEYS = (bytes(32), bytes([1]) * 32)


class SimulatedTrunk:
    """Time moves in milliseconds. Each lane has a delay one way, which may change."""

    def __init__(self, delays_ms):
        self.sender, self.receiver = Sender(), Receiver()
        self.now_ms, self.got, self.carried = 0, [], 0
        self.paths = {}
        for delay_ms in delays_ms:
            self.open(delay_ms)

    def open(self, delay_ms):
        path = {"delay_ms": delay_ms, "packets": deque(), "acknowledgements": deque(), "count": 0}

        def transmit(body):
            self.carried += 1
            path["packets"].append((self.now_ms + path["delay_ms"], bytes(body)))

        self.paths[lane := Lane(transmit)] = path
        self.sender.add(lane, self.now_ms / 1e3)

    def lose(self, lane):
        del self.paths[lane]
        self.sender.remove(lane, self.now_ms / 1e3)

    def send(self, text):
        self.sender.send(bytearray(NUMBER.size) + text, self.now_ms / 1e3)

    def tick(self):
        self.now_ms += 1
        for lane, path in self.paths.items():
            while path["packets"] and path["packets"][0][0] <= self.now_ms:
                self.got += map(bytes, self.receiver.accept(memoryview(path["packets"].popleft()[1])))
                path["count"] += 1
                path["acknowledgements"].append((self.now_ms + path["delay_ms"], path["count"]))
            while path["acknowledgements"] and path["acknowledgements"][0][0] <= self.now_ms:
                self.sender.acknowledge(lane, path["acknowledgements"].popleft()[1], self.now_ms / 1e3)
        self.sender.reroute_overdue(self.now_ms / 1e3)

    def step(self, packets=8):
        """Sends a burst after 40 ms of quiet, and returns how long it took to arrive."""
        for _ in range(40):
            self.tick()
        began_ms, goal = self.now_ms, len(self.got) + packets
        for _ in range(packets):
            self.send(bytes(100_000))
        while len(self.got) < goal:
            self.tick()
        return self.now_ms - began_ms


@pytest.mark.parametrize("seed", range(25))
def test_each_packet_arrives_once_and_in_order_whatever_the_lanes_do(seed):
    chance, ordered_stream, sent = random.Random(seed), SimulatedTrunk([]), []
    for _ in range(1500):
        lanes, roll = list(ordered_stream.paths), chance.random()
        if roll < 0.02:
            ordered_stream.open(chance.randint(1, 30))
        elif roll < 0.035 and lanes:
            ordered_stream.lose(chance.choice(lanes))
        elif roll < 0.05 and lanes:
            ordered_stream.paths[chance.choice(lanes)]["delay_ms"] = chance.choice([1, 10, 300])
        elif roll < 0.5:
            sent.append(chance.randbytes(chance.randrange(40)))
            ordered_stream.send(sent[-1])
        ordered_stream.tick()
        assert ordered_stream.sender.pending >= 0
        assert ordered_stream.sender.pending or len(ordered_stream.got) == len(sent), "a cut relies on this"
    ordered_stream.open(5)
    for _ in range(1000):
        ordered_stream.tick()
    assert ordered_stream.got == sent
    assert ordered_stream.sender.pending == ordered_stream.sender.pending_bytes == 0


def warm_ups_ms(packets_ms):
    warm_ups, sent_ms = WarmUps(), []
    for now_ms in range(max(packets_ms) + 1000):
        if now_ms in packets_ms:
            warm_ups.note_packet(7, now_ms / 1e3, round_trip_s=0.02)
        sent_ms += [now_ms for node in warm_ups.take_due(now_ms / 1e3) if node == 7]
    assert warm_ups.next_at_s is None
    return sent_ms


def test_warm_ups_go_just_ahead_of_a_rhythm_and_end_with_it():
    assert warm_ups_ms([0, 1, 10, 11, 20, 21]) == [18, 19, 28, 29]
    assert {68, 69, 88, 89} <= set(warm_ups_ms([0, 10, 30, 40, 60, 70, 90])[-12:]), "two gaps that alternate"
    assert warm_ups_ms(range(100)) == warm_ups_ms([0, 50, 100]) == [], "it is warm already, or the ranks compute"


def test_a_packet_takes_the_lane_that_was_just_warmed():
    ordered_stream = SimulatedTrunk([10, 10])
    first, second = ordered_stream.paths
    ordered_stream.sender.send(bytearray(NUMBER.size), 0, warms_up=True)
    ordered_stream.send(b"follows")
    ordered_stream.send(b"takes the emptier")
    assert (len(first.flight), len(second.flight)) == (2, 1)


def test_a_slow_lane_is_avoided_and_used_again_when_it_recovers():
    ordered_stream = SimulatedTrunk([10] * 4)
    assert [ordered_stream.step() for _ in range(10)] == [10] * 10
    assert ordered_stream.carried == 80, "healthy lanes need no copies"
    lane, path = next(iter(ordered_stream.paths.items()))
    path["delay_ms"] = 400
    assert ordered_stream.step() < 70
    assert [ordered_stream.step() for _ in range(40)] == [10] * 40
    path["delay_ms"] = 10
    for _ in range(30):
        ordered_stream.step()
    before = lane.acknowledged
    for _ in range(10):
        ordered_stream.step()
    assert lane.acknowledged - before >= 15


def test_a_new_lane_is_loaded_only_as_it_proves_itself():
    ordered_stream = SimulatedTrunk([10])
    for _ in range(5):
        ordered_stream.step(packets=30)
    ordered_stream.open(10)
    new, carried = list(ordered_stream.paths)[1], []
    for _ in range(12):
        before = new.acknowledged
        ordered_stream.step(packets=30)
        carried.append(new.acknowledged - before)
    assert max(carried[:2]) <= 3 and carried[-1] >= 12


def test_lanes_that_lag_under_load_draw_few_copies():
    ordered_stream = SimulatedTrunk([10] * 3)
    for step in range(60):
        for index, path in enumerate(ordered_stream.paths.values()):
            path["delay_ms"] = 10 if index == step % 3 else 60
        ordered_stream.step(packets=60)
    assert ordered_stream.carried < 1.12 * ordered_stream.sender.sent


def test_an_acknowledgement_of_what_was_never_sent_is_refused():
    ordered_stream = SimulatedTrunk([1])
    ordered_stream.send(b"x")
    with pytest.raises(ConnectionError):
        ordered_stream.sender.acknowledge(next(iter(ordered_stream.paths)), 2, 0.0)


@contextlib.contextmanager
def wires(keys):
    ends = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with ends[0], ends[1]:
        yield Wire(ends[0], keys), Wire(ends[1], keys and keys[::-1])


@pytest.mark.parametrize("keys", [None, KEYS], ids=["plain", "sealed"])
def test_frames_of_any_size_survive_a_socket_that_takes_them_in_pieces(keys):
    chance = random.Random(2)
    sizes = [0, MAX_FRAME_BYTES, *(chance.randrange(chance.choice([50, MAX_FRAME_BYTES])) for _ in range(150))]
    sent, got = [chance.randbytes(size) for size in sizes], []
    with wires(keys) as (writer, reader):
        for frame in sent:
            writer.queue(frame)
        while len(got) < len(sent):
            writer.flush()
            got += map(bytes, reader.read())
    assert got == sent


@pytest.mark.parametrize("seed", range(200))
def test_a_sealed_wire_yields_nothing_that_was_not_sent(seed):
    chance = random.Random(seed)
    with wires(KEYS) as (writer, reader), contextlib.suppress(ConnectionError):
        writer.sock.send(struct.pack("<I", chance.choice([0, 15, 16, 40, 2**32 - 1])) + chance.randbytes(60))
        assert not list(reader.read())


@pytest.fixture
def post(tmp_path):
    """The router of node 0, which has rank 0. Rank 1 is on node 1, and rank 2 on node 2."""
    file = NodeFile.create(RunPath(tmp_path), 1, 3, [0], 4096, Limits(*[1] * 8), own_cores=False, spin_s=0)
    return Deliveries(file, [0, 1, 2], 0), file.mailboxes[0].from_router[0]


def test_streams_keep_their_order_through_a_ring_that_overflows(post):
    (post, ring), chance = post, random.Random(4)
    sent, got = {1: b"", 2: b""}, {1: b"", 2: b""}
    for _ in range(300):
        sender, data = chance.choice([1, 2]), chance.randbytes(chance.randrange(1, 6000))
        sent[sender] += data
        post.deliver(sender, memoryview(struct.pack("<III", sender, 0, len(data)) + data))
        while ring.has_records and (chance.random() < 0.4 or len(sent[1]) > 400_000):
            for peer, piece in ring.records(consume=True):
                got[peer] += piece
            post.refill()
    assert got == sent


def test_records_that_a_node_cannot_have_sent_are_refused(post):
    (post, ring), chance, refused = post, random.Random(5), 0
    for _ in range(2000):
        header = struct.pack("<III", *(chance.choice([0, 1, 2, 3, 2**32 - 1]) for _ in range(3)))
        try:
            post.deliver(1, memoryview((header + chance.randbytes(3))[: chance.choice([5, 13, 14, 15])]))
        except ValueError:
            refused += 1
        assert all(peer == 1 and len(piece) <= 3 for peer, piece in ring.records(consume=True))
    assert 1900 < refused < 2000
