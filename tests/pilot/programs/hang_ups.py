"""Rank 0 prints what each way of waiting shows of connections that have ended in each way. Rank 1 is their peer.

Each look comes after a wait for the last event that is due, so the output does not depend on timing.
"""

import ctypes
import itertools
import os
import socket
import struct
import time
from select import EPOLLET, EPOLLONESHOT, POLLERR, POLLHUP, POLLIN, POLLOUT, POLLRDHUP, epoll, poll

PEERS = {
    "closed": socket.socket.close,
    "ended": lambda sock: sock.shutdown(socket.SHUT_WR),
    "shut": lambda sock: sock.shutdown(socket.SHUT_RDWR),
}
OWN = ("idle", "ended before", "ended after", "wrote in vain")
STATES = [(peer, own) for peer, own in itertools.product(PEERS, OWN) if peer == "closed" or own != "wrote in vain"]
libc = ctypes.CDLL(None)


def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.01)


def by_poll(sock, mask, ms=1):
    (waiter := poll()).register(sock, mask)
    return sum(events for _, events in waiter.poll(ms))


def by_ppoll(sock, mask):
    entry = ctypes.create_string_buffer(struct.pack("ihh", sock.fileno(), mask, 0))
    found = libc.ppoll(entry, 1, struct.pack("ll", 0, 1_000_000), None)
    fd, _, events = struct.unpack_from("ihh", entry)
    assert fd == sock.fileno() and found == bool(events)
    return events


def by_epoll(flags):
    def look(sock, mask):
        with epoll() as waiter:
            waiter.register(sock, mask | flags)
            return sum(events for _, events in waiter.poll(0.001))

    return look


def show(sock):
    """After a write in vain, only the kernel's TCP has an error too."""
    ways = (by_poll, by_ppoll, by_epoll(0), by_epoll(EPOLLET), by_epoll(EPOLLONESHOT))
    return [[way(sock, mask) & ~POLLERR for mask in (0, POLLIN, POLLOUT, POLLRDHUP)] for way in ways]


def be_peer():
    wait_for("port")
    with open("port") as file:
        address = "127.0.0.1", int(file.read())
    socks = [socket.create_connection(address) for _ in STATES]
    for number, sock in enumerate(socks):
        sock.sendall(b"%02d unread" % number)
    wait_for("accepted")
    for (peer, _), sock in zip(STATES, socks, strict=True):
        PEERS[peer](sock)
    print("paused", flush=True)
    wait_for("done")


def be_watcher():
    server = socket.create_server(("127.0.0.1", 0))
    with open("port.new", "w") as file:
        print(server.getsockname()[1], file=file)
    os.rename("port.new", "port")
    socks = [server.accept()[0] for _ in STATES]
    socks.sort(key=lambda sock: sock.recv(2, socket.MSG_WAITALL))
    paused = epoll()  # as an event loop whose queue is full
    for (_, own), sock in zip(STATES, socks, strict=True):
        if own == "ended before":
            sock.shutdown(socket.SHUT_WR)
        paused.register(sock, 0)
    open("accepted", "w").close()
    for (_, own), sock in zip(STATES, socks, strict=True):
        by_poll(sock, POLLRDHUP, None)
        paused.poll(0)
        if own == "ended after":
            sock.shutdown(socket.SHUT_WR)
        elif own == "wrote in vain":
            sock.send(b"x")
        if own != "idle":
            assert by_poll(sock, 0, None) & POLLHUP
            while sock.fileno() not in dict(paused.poll()):
                pass
            paused.unregister(sock)
    print("paused", flush=True)
    wait_for(os.environ["GO"])
    print(paused.poll(0.001))
    for (peer, own), sock in zip(STATES, socks, strict=True):
        if own == "idle":
            paused.modify(sock, POLLIN)
            print([events for _, events in paused.poll(0) + paused.poll(0)])
            paused.unregister(sock)
        print(peer, own, show(sock), sock.recv(99))
    open("done", "w").close()


be_peer() if os.environ["PMI_RANK"] == "1" else be_watcher()
