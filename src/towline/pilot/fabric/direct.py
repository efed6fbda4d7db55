"""Sockets from rank to rank inside a site, for pairs that talk often. They spare two routers' latency.

The proxies connect and authenticate a socket, and hand each rank its end. Each keeps a copy of the descriptor: at a cut
it reads what is in flight into the file `spill.RANK.PEER`, which goes into the checkpoint and which the rank reads
before it returns to the socket. Nothing is kept for resending, so a socket that breaks ends the incarnation.
"""

import asyncio
import contextlib
import fcntl
import os
import socket
import struct
import termios
import time
from collections import Counter
from collections.abc import Mapping, Sequence

from towline.host.clock import now_s
from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.fabric.pair_dialler import Pair, PairDialler
from towline.pilot.fabric.placement import EARLY_RECORDS
from towline.pilot.fabric.router.node_file import Mailbox, pack_record

_MAX_SOCKETS_PER_RANK = 24  # transport/carriers.h has room for 32
# A socket costs a descriptor, and time in each of the rank's polls. A rank's first few are given early, and the rest
# are kept for the pairs that prove busy, unless there are enough for all.
_EARLY_SOCKETS_PER_RANK, _BUSY_RECORDS = 12, 64
# Ranks ask for a look when a pair has earned an early socket. Unasked looks are a tenth of the step's age apart.
_FIRST_LOOK_S, _LAST_LOOK_S = 0.01, 2.0
_LOOKING_SHARE = 0.02  # of a core, at most, once a look is long
_DRAIN_EVERY_S = 0.001
_READ_BYTES = 1 << 20


class DirectSockets:
    def __init__(self, context: NodeContext, mailboxes: Mapping[int, Mailbox], node_of: Sequence[int], near: set[int]):
        """`near` holds the other nodes of this site."""
        self._context = context
        self._mailboxes = mailboxes
        self._node_of = node_of
        self._near = near
        self._sockets: dict[Pair, socket.socket] = {}
        self._counts: Counter[int] = Counter()  # by rank: sockets held or being dialled
        self._looked_at: dict[int, int] = {}  # each rank's `router_position` when its counters were last read
        self._tried: set[Pair] = set()
        self._undelivered: set[Pair] = set()
        self._dials: set[asyncio.Task[None]] = set()
        self._draining: asyncio.Task[None] | None = None
        self._broken = False
        self._should_look = asyncio.Event()
        self._courier = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with context.run_dir.opened_folder() as folder:
            self._run_dir_fd = os.dup(folder)
        self._watching = asyncio.create_task(self._watch())
        self._dialler = PairDialler(context, near, self._claim_for, self._adopt)

    def look_now(self) -> None:
        """A rank has begun to talk to another at this site."""
        self._looked_at.clear()
        self._should_look.set()

    async def _watch(self) -> None:
        near_ranks = sum(node in self._near for node in self._node_of)
        early_sockets = _MAX_SOCKETS_PER_RANK if near_ranks <= _MAX_SOCKETS_PER_RANK else _EARLY_SOCKETS_PER_RANK
        pause_s, look_after_s = _FIRST_LOOK_S, 0.0
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._should_look.wait(), _FIRST_LOOK_S if self._undelivered else pause_s)
            self._should_look.clear()
            pause_s = min(1.1 * pause_s, _LAST_LOOK_S)
            for pair in list(self._undelivered):
                self._deliver(pair)
            if self._draining or now_s() < look_after_s:
                continue
            began_s = time.thread_time()
            for rank, mailbox in self._mailboxes.items():
                position = mailbox.router_position()
                if position != self._looked_at.get(rank, 0) and self._counts[rank] < _MAX_SOCKETS_PER_RANK:
                    self._looked_at[rank] = position
                    self._dial_partners(rank, early_sockets)
            if (took_s := time.thread_time() - began_s) > _FIRST_LOOK_S:  # the ranks have talked to thousands
                look_after_s = now_s() + took_s / _LOOKING_SHARE

    def _dial_partners(self, rank: int, early_sockets: int) -> None:
        for peer, records in self._mailboxes[rank].routed_records().items():
            is_wanted = records >= (EARLY_RECORDS if self._counts[rank] < early_sockets else _BUSY_RECORDS)
            if is_wanted and peer > rank and self._node_of[peer] in self._near:
                self._start_dial((rank, peer))

    def _claim(self, pair: Pair) -> bool:
        if pair in self._tried or self._counts[pair[0]] >= _MAX_SOCKETS_PER_RANK:
            return False
        self._tried.add(pair)
        self._counts[pair[0]] += 1
        return True

    def _start_dial(self, pair: Pair) -> None:
        if self._claim(pair):
            dial = asyncio.create_task(self._dial(pair))
            self._dials.add(dial)
            dial.add_done_callback(self._dials.discard)

    async def _dial(self, pair: Pair) -> None:
        """On any failure the pair simply stays with the routers."""
        try:
            self._adopt(pair, await self._dialler.dial(self._node_of[pair[1]], pair))
        except OSError:
            self._counts[pair[0]] -= 1

    def _claim_for(self, caller: int, pair: Pair) -> bool:
        rank, peer = pair
        return rank in self._mailboxes and caller in self._node_of[peer : peer + 1] and self._claim(pair)

    def _adopt(self, pair: Pair, sock: socket.socket) -> None:
        self._sockets[pair] = sock
        self._undelivered.add(pair)
        self._deliver(pair)

    def _deliver(self, pair: Pair) -> None:
        rank, peer = pair
        rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", self._sockets[pair].fileno()))
        doorbell = f"/proc/self/fd/{self._run_dir_fd}/bell.{rank}"
        with contextlib.suppress(OSError):  # the rank has no doorbell yet, or has not emptied it
            self._courier.sendmsg([struct.pack("i", peer)], [rights], 0, doorbell)
            self._undelivered.remove(pair)
            self._mailboxes[rank].post_notice()

    async def settle(self) -> None:
        """Returns once all that this node's ranks wrote is in the other nodes' kernels or spill files."""
        self._draining = self._draining or asyncio.create_task(self._keep_draining())
        if self._dials:
            await asyncio.wait(self._dials)
        while not self._broken and any(map(_unsent_bytes, self._sockets.values())):
            await asyncio.sleep(_DRAIN_EVERY_S)

    async def _keep_draining(self) -> None:
        while True:
            self._drain()
            await asyncio.sleep(_DRAIN_EVERY_S)

    def _drain(self) -> None:
        for (rank, peer), sock in self._sockets.items():
            try:
                while data := sock.recv(_READ_BYTES):
                    (self._context.run_dir / f"spill.{rank}.{peer}").write_bytes(pack_record(peer, data), os.O_APPEND)
                    self._mailboxes[rank].post_notice()
                raise ConnectionResetError("closed by the other end")
            except BlockingIOError:
                if sock.family != socket.AF_UNIX:  # the sender's proxy is waiting for the acknowledgement
                    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            except OSError as error:
                if not self._broken:
                    self._broken = True
                    self._context.break_off(f"messages from rank {peer} to rank {rank} were lost: {error}")

    def freeze(self) -> dict[int, bytes]:
        """The records that each rank has yet to read. Call it once every node has settled."""
        self.thaw()
        self._drain()
        if self._broken:
            raise CannotCut("a connection between two ranks has broken")
        spilled = dict.fromkeys(self._mailboxes, b"")
        for rank, peer in self._sockets:
            with contextlib.suppress(FileNotFoundError):
                spilled[rank] += (self._context.run_dir / f"spill.{rank}.{peer}").read_bytes()
        return spilled

    def thaw(self) -> None:
        if self._draining:
            self._draining.cancel()
            self._draining = None

    async def close(self) -> None:
        self.thaw()
        for task in (self._watching, *self._dials):
            task.cancel()
        await asyncio.gather(self._watching, *self._dials, return_exceptions=True)
        await self._dialler.close()
        for sock in (self._courier, *self._sockets.values()):
            sock.close()
        os.close(self._run_dir_fd)


def _unsent_bytes(sock: socket.socket) -> int:
    return int.from_bytes(fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4)), "little")
