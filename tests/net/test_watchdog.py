"""Connections to a host that has vanished are ended, and no others."""

import contextlib
import select
import socket

import pytest

from tests.support.halo import halo_job
from tests.support.lab import site, start_lab, trace, wait_until  # noqa: F401
from towline.client import Client
from towline.net import sockets, watchdog
from towline.protocol.deployment import Timing

# No connection times out by itself for 100 s, so whatever happens within a test's patience is the watchdog's doing.
TIMING, PATIENCE_S = Timing(lease_s=200, patience_s=600), 45
ONE_NODE = {"node_limit": 1, "max_nodes_per_pilot": 1}


def test_neither_an_idle_peer_nor_one_that_does_not_read_is_taken_for_gone():
    with socket.create_server(("127.0.0.1", 0)) as server, contextlib.ExitStack() as stack:
        idle, blocked = (stack.enter_context(socket.create_connection(server.getsockname())) for _ in range(2))
        for name, sock in (("idle", idle), ("blocked", blocked)):
            stack.enter_context(server.accept()[0])
            sockets.tune(sock)
            watchdog.watch(name, sock)
        blocked.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                blocked.send(bytes(1 << 16))
        poll = select.poll()  # `select` refuses descriptors above 1023, and earlier tests may have left so many open
        for sock in (idle, blocked):
            poll.register(sock, select.POLLIN)
        assert poll.poll(7000) == []


class Spanning:
    """A job at sites a and b, which goes on until `finish`. Each checkpoint needs lanes, channels and stores."""

    def __init__(self, start, directory, *others, **options):
        (shared := directory / "shared").mkdir()
        sites = [site(name, **ONE_NODE) for name in ("a", "b", *others)]
        self.lab = start(trace(*sites), timing=TIMING, shared=[str(shared)], **options)
        self.client, self._hold = Client(self.lab.home), shared / "hold"
        job, self._expected = halo_job(directory / "input", ranks=4, run_s=1, hold=self._hold, sites=["a", "b"])
        (self._id,) = self.client.submit(job)
        self.next_checkpoint(120)

    def _newest(self):
        return max((checkpoint.number for checkpoint in self.client.status(self._id).checkpoints), default=0)

    def next_checkpoint(self, patience_s=PATIENCE_S):
        wanted = self._newest() + 2
        wait_until(lambda: self._newest() >= wanted, patience_s, "a checkpoint that was cut after the fault")

    def finish(self):
        self._hold.unlink()
        with self.client:
            (status,) = self.client.wait([self._id], PATIENCE_S)
            assert (status.state, b"".join(self.client.logs(self._id))) == ("completed", self._expected)
        assert len(status.incarnations) == 1

    def gateways_said(self, text):
        return sum(log.read_text().count(text) for log in self.lab.files.logs.glob("gateway-*.log"))


@pytest.mark.parametrize("outbound_only", [[], ["b"]], ids=["open", "outbound only"])
def test_a_job_goes_round_a_gateway_whose_host_has_vanished(start_lab, tmp_path, outbound_only):  # noqa: F811
    job = Spanning(start_lab, tmp_path, outbound_only=outbound_only)
    for gateway in ("gateway-a-0", "gateway-a-1", "gateway-b-0", "gateway-b-1"):
        job.lab.fault("lose_host", daemon=gateway)
        job.next_checkpoint()
        job.lab.heal()
        wait_until(lambda: all(daemon.listens for daemon in job.lab.state().daemons))
    job.finish()


@pytest.mark.parametrize("one_way", [False, True], ids=["both ways", "one way"])
def test_a_job_goes_round_a_cut_link_and_returns_to_it(start_lab, tmp_path, one_way):  # noqa: F811
    job = Spanning(start_lab, tmp_path, "c")
    job.lab.fault("link_cut", source="a", to="b", one_way=one_way)
    job.next_checkpoint()
    assert job.gateways_said("going through a third site")
    job.lab.heal()
    wait_until(lambda: job.gateways_said("is back") == job.gateways_said("going through a third site"), PATIENCE_S)
    job.next_checkpoint()
    job.finish()
