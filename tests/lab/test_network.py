"""The lab's network does what real sites do. None of the product's daemons runs here."""

import contextlib
import subprocess
import sys
import time

import pytest

from tests.support.lab import running_lab, site, trace, wait_until

RTT_S, LINK_BYTES_S = 0.04, 4e6
SERVER = """
import socket, threading
def sink(connection):
    while connection.recv(1 << 20): pass
    connection.close()
def datagrams(sock):
    while True: print(sock.recv(99).decode(), flush=True)
server, udp = socket.create_server(("", 9000)), socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 9000))
threading.Thread(target=datagrams, args=[udp]).start()
print("ready", flush=True)
while True: threading.Thread(target=sink, args=[server.accept()[0]]).start()
"""
CLIENT = """
import socket, sys, time
began = time.monotonic()
sock = socket.create_connection((sys.argv[1], 9000), float(sys.argv[3]))
sock.settimeout(60)
if size := int(sys.argv[2]):
    sock.sendall(bytes(size)); sock.shutdown(socket.SHUT_WR); sock.recv(1)
print(time.monotonic() - began)
"""
DATAGRAM = "import socket, sys; socket.socket(type=socket.SOCK_DGRAM).sendto(sys.argv[2].encode(), (sys.argv[1], 9000))"


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    sites = site("a"), site("b"), site("narrow", uplink_bytes_s=LINK_BYTES_S / 4, node_bytes_s=1e6), site("closed")
    described = trace(*sites, rtt_ms=1000 * RTT_S, link_bytes_s=LINK_BYTES_S)
    with running_lab(tmp_path_factory.mktemp("lab"), described, start=[], outbound_only=["closed"]) as lab:
        places = [(name, "login") for name in ("a", "b", "narrow", "closed")] + [("b", "node"), ("narrow", "node")]
        lab.servers = {
            place: subprocess.Popen([*lab.prefix(*place), sys.executable, "-Sc", SERVER], stdout=subprocess.PIPE)
            for place in places
        }
        assert all(server.stdout.readline() == b"ready\n" for server in lab.servers.values())
        yield lab
    for server in lab.servers.values():
        server.communicate()


def send(lab, source, target, size=0, within_s=20):
    """The seconds that it took, or None if no connection came about."""
    source, target = ((place, "login") if isinstance(place, str) else place for place in (source, target))
    done = lab.run_at(source[0], [sys.executable, "-Sc", CLIENT, lab.address(*target), size, within_s], source[1])
    return float(done.stdout) if done.returncode == 0 else None


def blocked(lab, source, target):
    return send(lab, source, target, within_s=0.5) is None


def test_a_round_trip_takes_at_least_the_links_time(lab):
    assert min(send(lab, "a", "b") for _ in range(5)) >= RTT_S


@pytest.mark.parametrize(
    ("source", "target", "bytes_s"),
    [("a", "b", LINK_BYTES_S), ("narrow", "a", 1e6), ("a", "narrow", 1e6), ("narrow", ("narrow", "node"), 1e6)],
)
def test_links_uplinks_and_nodes_are_capped(lab, source, target, bytes_s):
    assert send(lab, source, target, int(bytes_s)) >= 0.8


def test_compute_nodes_reach_only_their_own_site(lab):
    assert send(lab, ("b", "node"), "b") and send(lab, "b", ("b", "node"))
    assert blocked(lab, ("b", "node"), "a") and blocked(lab, "a", ("b", "node"))


def test_an_outbound_only_site_accepts_nothing(lab):
    assert send(lab, "closed", "a", 100_000) and blocked(lab, "a", "closed")


def test_a_one_way_cut_loses_one_direction(lab):
    def post(source, target, text):
        lab.run_at(source, [sys.executable, "-Sc", DATAGRAM, lab.address(target), text], check=True)

    lab.fault("link_cut", source="a", to="b", one_way=True)
    post("a", "b", "lost")
    post("b", "a", "against the cut")
    assert lab.servers["a", "login"].stdout.readline() == b"against the cut\n"
    lab.heal()
    post("a", "b", "healed")
    assert lab.servers["b", "login"].stdout.readline() == b"healed\n"


def test_overlapping_cuts_end_one_by_one(lab):
    with contextlib.ExitStack() as stack:
        stack.callback(lab.heal)
        lab.fault("link_cut", source="a", to="b")
        lab.fault("site_cut_off", site="b", duration_s=0)
        wait_until(lambda: len(lab.state().faults) == 1)
        assert blocked(lab, "b", "a") and send(lab, "b", "narrow")
        lab.fault("site_cut_off", site="b")
        assert blocked(lab, "narrow", "b") and send(lab, "b", ("b", "node"))
        assert not lab.files.entry("b").exists()
    assert send(lab, "a", "b") and lab.files.entry("b").exists()


def test_a_machine_sees_no_files_but_the_software(lab, tmp_path):
    secret = tmp_path / "namelist"
    secret.write_text(str(time.time()))
    assert lab.run_at("a", ["cat", secret]).stdout == secret.read_text()
    for hidden in (secret, lab.home / "credentials" / "authority.key", __file__):
        assert "No such file" in lab.run_at("a", ["cat", hidden], "node", confined=True, env={"LC_ALL": "C"}).stderr
    lab.run_at("a", [sys.executable, "-c", "import towline; open('/tmp/own', 'w')"], "node", True, check=True)
    assert lab.run_at("a", ["test", "-e", "/tmp/own"], "node2", confined=True).returncode == 1


def test_stock_mpiexec_runs_over_the_same_network(lab):
    program = "from mpi4py import MPI; w = MPI.COMM_WORLD; n = w.gather(MPI.Get_processor_name()); n and print(*n)"
    command = [*lab.mpiexec({"a": 2, "b": 1}), sys.executable, "-c", program]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.stdout.split() == ["login-a", "login-a", "login-b"], done.stderr
