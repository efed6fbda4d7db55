"""The limit of a move from one site to the other: plain TCP on all three of its legs at once."""

import contextlib
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

FIRST_LEG = "to the hosts"
_PORT = 7390
_SENDING_S = 10
_STREAMS = 4  # from each sender, to as many receivers
_BLOCK_BYTES = 4 << 20


def legs(layout, source_name):
    """The senders and the receivers of each."""
    source = layout.sites[source_name]
    [target] = [site for site in layout.storage_sites.values() if site is not source]
    return {
        FIRST_LEG: (source.computers, source.hosts),
        "between the sites": (source.hosts, target.hosts),
        "to the new nodes": (target.hosts, target.computers),
    }


def _discard(connection):
    buffer = bytearray(_BLOCK_BYTES)
    with connection, contextlib.suppress(OSError):
        while connection.recv_into(buffer):
            pass


def _accept(server):
    while True:
        threading.Thread(target=_discard, args=(server.accept()[0],), daemon=True).start()


def _send(receiver, until_at):
    block, sent_bytes = bytes(_BLOCK_BYTES), 0
    with socket.create_connection((receiver, _PORT)) as connection:
        while time.time() < until_at:
            sent_bytes += connection.send(block)
    return sent_bytes


def run(layout, source, name, out, start_at):
    threading.Thread(target=_accept, args=(socket.create_server((name, _PORT)),), daemon=True).start()
    time.sleep(max(0, start_at - time.time()))
    for leg, (senders, receivers) in legs(layout, source).items():
        if name in senders:
            first = senders.index(name) * _STREAMS
            chosen = [receivers[(first + each) % len(receivers)] for each in range(_STREAMS)]
            with ThreadPoolExecutor(_STREAMS) as pool:
                sent_bytes = sum(pool.map(_send, chosen, [start_at + _SENDING_S] * _STREAMS))
            (out / "wire.json").write_text(json.dumps({leg: sent_bytes / (time.time() - start_at)}))
    time.sleep(max(0, start_at + _SENDING_S + 2 - time.time()))
