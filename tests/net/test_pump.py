"""A gateway's pump, between plain sockets."""

import contextlib
import fcntl
import random
import select
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from towline.protocol.transfers import Bulk, Urgency
from towline.site.gateway.gathering import Gathering
from towline.site.gateway.outflow import Flow, Outflow
from towline.site.gateway.pump import Pump


@pytest.fixture(params=["a pipe", "no large pipe"])
def pump(request, monkeypatch):
    def refuse(*_):
        raise PermissionError

    if request.param != "a pipe":
        monkeypatch.setattr(fcntl, "fcntl", refuse)
    return Pump()


def _through(pump, stack, flows_to=lambda _: {}):
    ends = []
    with socket.create_server(("127.0.0.1", 0)) as server:
        for _ in range(2):
            ends += [stack.enter_context(socket.create_connection(server.getsockname(), 30)), server.accept()[0]]
    for inner in ends[1::2]:
        inner.setblocking(False)
        inner.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 20_000)
    pump.join(*ends[1::2], flows_to(ends[3]))
    return ends[::2]


def _send(sock, data):
    sock.sendall(data)
    sock.shutdown(socket.SHUT_WR)


def _receive(sock):
    return b"".join(iter(lambda: sock.recv(1 << 16), b""))


def test_a_pump_that_fails_ends_its_process():
    script = """
import socket, time
from towline.site.gateway.pump import Pump
Pump._watch = None
Pump().join(*socket.socketpair())
time.sleep(60)
"""
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert done.returncode == 1 and "a pump has failed" in done.stderr


def test_pairs_that_share_the_pipe_neither_mix_nor_wait_for_a_blocked_or_broken_one(pump):
    chance = random.Random(1)
    with ThreadPoolExecutor(16) as threads, contextlib.ExitStack() as stack:
        blocked, broken, *busy = (_through(pump, stack) for _ in range(5))
        held = chance.randbytes(12 << 20)
        threads.submit(_send, blocked[0], held)
        threads.submit(_send, broken[0], held)
        broken[1].recv(1)
        broken[1].close()
        flows = [(*ends, chance.randbytes(3 << 20)) for pair in busy for ends in (pair, pair[::-1])]
        arrivals = []
        for source, sink, data in flows:
            threads.submit(_send, source, data)
            arrivals.append(threads.submit(_receive, sink))
        assert all(arrival.result() == data for arrival, (_, _, data) in zip(arrivals, flows, strict=True))
        assert _receive(blocked[1]) == held


def test_copies_that_are_paced_or_held_back_arrive_whole(pump):
    outflow, chance = Outflow(), random.Random(1)
    kinds = [Bulk(urgency, is_paced) for urgency in (Urgency.MOVE, Urgency.PERIODIC) for is_paced in (False, True)]
    with ThreadPoolExecutor(16) as threads, contextlib.ExitStack() as stack:
        arrivals = []
        for bulk in kinds:
            source, sink = _through(pump, stack, lambda sock, bulk=bulk: {sock: Flow(outflow, sock, bulk)})
            threads.submit(_send, source, data := chance.randbytes(5 << 20))
            arrivals.append((threads.submit(_receive, sink), data))
        assert all(arrival.result() == data for arrival, data in arrivals)


def test_the_last_bytes_of_each_reply_leave_though_they_are_too_few_to_wake_the_pump(pump):
    chance = random.Random(1)
    with ThreadPoolExecutor(1) as threads, contextlib.ExitStack() as stack:
        ends = _through(pump, stack, lambda sock: {sock: Flow(Outflow(), sock, Bulk(Urgency.MOVE, is_paced=False))})
        for source, sink in (ends, ends[::-1]):
            reader = stack.enter_context(sink.makefile("rb"))
            for size_bytes in (4 << 20) + 1, 1, 100_000, 3 << 20, 20:
                threads.submit(source.sendall, data := chance.randbytes(size_bytes))
                assert reader.read(size_bytes) == data


def test_bytes_that_one_pass_has_left_in_the_socket_do_not_wait_for_more():
    """A pipe may hold far less than has gathered. Waiting after each pass made a copy crawl."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as source:
        sock, piece_bytes = server.accept()[0], 4096
        with sock:
            gathering, poller = Gathering(sock), select.poll()
            poller.register(sock, select.POLLIN)
            assert gathering.note_passed(4 << 20, 0.0)
            source.sendall(bytes(4 * piece_bytes))
            while gathering._unread_bytes() < 4 * piece_bytes:
                time.sleep(0.01)
            assert not poller.poll(0)
            for _ in range(3):
                assert not gathering.note_passed(len(sock.recv(piece_bytes)), 0.0)
                assert poller.poll(0)
            assert gathering.note_passed(len(sock.recv(piece_bytes)), 0.0)
