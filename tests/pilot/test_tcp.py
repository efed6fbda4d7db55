"""TCP within a job, where no random program shows it. Every address here is one that the test or its job has bound."""

import asyncio
import os
import socket
import subprocess
from pathlib import Path

import pytest

from tests.pilot.test_descriptors_at_random import until_there
from tests.support.patience import Patience, patiently
from towline.pilot.image.records import NodeImages, RankImage, decode
from towline.protocol.jobs import Cells
from towline.protocol.orders import CutFailed, Exited, Started, TakeCut

START = """
import errno, os, socket, sys, time
rank = int(os.environ["PMI_RANK"])
def wait_for(path):
    while not os.path.exists(path): time.sleep(0.01)
def tell(name, value):
    print(value, file=open(name + ".new", "w"), flush=True); os.rename(name + ".new", name)
def hear(name):
    return wait_for(name) or int(open(name).read())
def pause():
    print("paused", flush=True); wait_for(os.environ["GO"])
"""


async def spec_of(rig, ranks, code, **env):
    env["GO"], cells = str(rig.path / "go"), Cells(most_ranks=[1], are_whole=True)
    return await rig.spec(ranks, "/usr/bin/python3", "-SBc", START + code, cells=cells, env=env)


async def output_of(rig, run):
    exited = await run.report(Exited)
    assert exited.failure is None, await rig.printed(exited, "stderr")
    return (await rig.printed(exited)).replace("paused\n", "").splitlines()


async def cut_at_pause(rig, run, ranks):
    await run.report(Started)
    while (await rig.printed(checkpoint := await run.cut())).count("paused") < ranks:
        pass
    return checkpoint


async def number_in(path):
    patience = Patience(90)
    while not path.exists():
        assert not patience.is_over
        await asyncio.sleep(0.01)
    return int(path.read_text())


AS_TCP = """
def error_of(call):
    try: call()
    except OSError as error: return errno.errorcode[error.errno]
server = socket.create_server(("127.0.0.1", 0))
port = server.getsockname()[1]
print(error_of(lambda: socket.socket().bind(("", port))), error_of(server.getpeername))
client, (accepted, _) = socket.create_connection(("127.0.0.1", port)), server.accept()
print(error_of(lambda: client.connect(("127.0.0.1", port))), socket.socket(fileno=os.dup(client.fileno())).proto)
for _ in range(2000): client.send(b"x")
pause()
is_named = accepted.getpeername() == client.getsockname()
print(accepted.recvfrom(1), len(accepted.recv(1999, socket.MSG_WAITALL)), is_named)
client.close()
print(accepted.recv(1), accepted.send(b"bye"))
while not (error := error_of(lambda: accepted.send(b"more"))): pass
server.close(), accepted.close()
print(error, socket.create_server(("127.0.0.1", port)).getsockname() == ("127.0.0.1", port))
"""


async def test_errors_names_and_a_write_to_a_closed_peer_are_as_under_tcp(rig):
    spec, nodes = await spec_of(rig, 1, AS_TCP), await rig.add_nodes("a")
    checkpoint = await cut_at_pause(rig, run := rig.launch(spec, nodes), 1)
    await run.stop()
    (rig.path / "go").touch()
    expected = ["EADDRINUSE ENOTCONN", "EISCONN 6", "(b'x', None) 1999 True", "b'' 3", "EPIPE True"]
    assert await output_of(rig, rig.launch(spec, nodes, checkpoint)) == expected


HANG_UPS = (Path(__file__).with_name("programs") / "hang_ups.py").read_text()


def under_the_kernel(directory, code):
    """What rank 0 of two prints."""
    directory.mkdir()
    ranks = [
        subprocess.Popen(
            ["/usr/bin/python3", "-SBc", code], cwd=directory, env={"PMI_RANK": rank, "GO": "."}, stdout=subprocess.PIPE
        )
        for rank in "01"
    ]
    printed, _ = [rank.communicate()[0] for rank in ranks]
    return printed.decode().replace("paused\n", "").splitlines()


@pytest.mark.parametrize(("before", "after"), [(1, None), (2, None), (1, 2), (2, 1)])
async def test_a_connection_hangs_up_only_when_the_kernels_would(rig, tmp_path, before, after):
    """The numbers are of nodes."""
    expected = await asyncio.to_thread(under_the_kernel, tmp_path / "kernel", HANG_UPS)
    spec, nodes = await spec_of(rig, 2, HANG_UPS), await rig.add_nodes("a", "a")
    checkpoint = await cut_at_pause(rig, run := rig.launch(spec, nodes[:before]), 2)
    if after:
        await run.stop()
        run = rig.launch(spec, nodes[:after], checkpoint)
    (rig.path / "go").touch()
    assert await output_of(rig, run) == expected


INHERITS = """
import struct
server = socket.create_server(("127.0.0.1", 0))
server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 20_000))
server.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
client = socket.create_connection(server.getsockname())
os.set_blocking(server.fileno(), False)
accepted = server.accept()[0]
print(os.get_blocking(accepted.fileno()), accepted.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE))
if any(accepted.getsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, 16)):
    try: accepted.recv(1)
    except BlockingIOError: print("timed out")
"""


async def test_an_accepted_connection_has_its_listeners_options(rig):
    run = rig.launch(await spec_of(rig, 1, INHERITS), await rig.add_nodes("a"))
    assert await output_of(rig, run) == ["True 1", "timed out"]


SAME_PORT = """
server = socket.create_server(("", int(os.environ["PORT"])))
tell(f"up{rank}", 1), hear(f"up{1 - rank}")
other = socket.gethostbyname(f"rank-{1 - rank}"), server.getsockname()[1]
pause()
socket.create_connection(other).sendall(f"{os.environ['NAME']}{rank}".encode())
sock, (address, _) = server.accept()
print(sock.recv(9).decode(), socket.gethostbyaddr(address)[0], socket.getnameinfo((address, 0), 0)[0])
"""


async def test_each_cell_of_each_job_has_its_own_ports_and_an_address_that_outlasts_a_move(two_sites):
    rig, nodes, runs = two_sites, await two_sites.add_nodes("a", "b"), {}
    with socket.create_server(("127.0.0.1", 0)) as taken:  # so the node has given the port to another program
        for name in "xy":
            spec = await spec_of(rig, 2, SAME_PORT, NAME=name, PORT=str(taken.getsockname()[1]))
            checkpoint = await cut_at_pause(rig, run := rig.launch(spec, nodes, job=str(ord(name))), 2)
            await run.stop()
            runs[name] = rig.launch(spec, nodes[1:] if name == "x" else nodes[::-1], checkpoint, str(ord(name)))
            await runs[name].report(Started)
        (rig.path / "go").touch()
        for name, run in runs.items():
            assert await output_of(rig, run) == [f"{name}1 rank-1 rank-1", f"{name}0 rank-0 rank-0"]


NOT_LISTENING = """
if rank == 0:
    (server := socket.socket()).bind(("", 0))
    tell("port", server.getsockname()[1]), hear("refused"), pause(), server.listen(), tell("up", 1)
    print(server.accept()[0].recv(9))
else:
    client, address = socket.socket(), ("rank-0", hear("port"))
    tell("refused", client.connect_ex(address)), pause(), hear("up")
    print(errno.errorcode[hear("refused")], client.connect_ex(address), client.send(b"late"))
"""


async def test_another_node_is_refused_until_a_socket_listens(two_sites):
    rig, nodes = two_sites, await two_sites.add_nodes("a", "b")
    spec = await spec_of(rig, 2, NOT_LISTENING)
    checkpoint = await cut_at_pause(rig, run := rig.launch(spec, nodes), 2)
    await run.stop()
    (rig.path / "go").touch()
    assert await output_of(rig, rig.launch(spec, nodes[::-1], checkpoint)) == ["b'late'", "ECONNREFUSED 0 4"]


ONE_MACHINE = """
tell(f"port{rank}", (server := socket.create_server((f"127.0.0.{1 + rank}", 0))).getsockname()[1])
(client := socket.create_connection((f"127.0.0.{2 - rank}", hear(f"port{1 - rank}")))).sendall(b"%d" % rank)
print(server.accept()[0].recv(9))
"""


async def test_localhost_reaches_every_cell_of_a_job_that_has_asked_for_no_nodes(rig):
    run = rig.launch(await spec_of(rig, 2, ONE_MACHINE), await rig.add_nodes("a", "a"))
    assert await output_of(rig, run) == ["b'1'", "b'0'"]


async def obstacle_of(run):
    run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=100))
    return str((await run.report(CutFailed)).cause)


@pytest.mark.parametrize("how", ["pass", "sock.bind(('127.0.0.1', 0))"], ids=["fresh", "bound"])
async def test_a_connection_that_leaves_the_job_works_and_is_named_as_an_obstacle(rig, how):
    code = f"sock = socket.socket(); {how}; sock.connect(('127.0.0.1', int(os.environ['PORT'])))"
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setblocking(False)
        port = server.getsockname()[1]
        run = rig.launch(
            await spec_of(rig, 1, code + "; print(sock.recv(9))", PORT=str(port)), await rig.add_nodes("a")
        )
        await run.report(Started)
        with (await asyncio.get_running_loop().sock_accept(server))[0] as sock:
            assert f"it leads to 127.0.0.1, port {port}" in await obstacle_of(run)
            sock.send(b"licence")
            assert await output_of(rig, run) == ["b'licence'"]


SERVES = """
server = socket.create_server((os.environ["AT"], 0))
tell(os.environ["PORT_FILE"], server.getsockname()[1])
(sock := server.accept()[0]).sendall(b"hello")
print(sock.recv(9), sock.recv(9))
"""


async def test_a_listener_is_reached_from_outside_which_is_named_as_an_obstacle(rig, tmp_path):
    at = "127.23.{}.{}".format(*divmod(os.getpid() % 65000 + 1, 256))  # this test's alone
    spec = await spec_of(rig, 1, SERVES, AT=at, PORT_FILE=f"{tmp_path}/out/port", TOWLINE_WRITABLE=f"{tmp_path}/out")
    (tmp_path / "out").mkdir()
    await (run := rig.launch(spec, await rig.add_nodes("a"))).report(Started)
    reader, writer = await asyncio.open_connection(at, port := await number_in(tmp_path / "out/port"))
    assert await reader.readexactly(5) == b"hello"
    assert f"it came from outside the job to port {port}" in await obstacle_of(run)
    writer.write(b"bye")
    writer.close()
    assert await output_of(rig, run) == ["b'bye' b''"]


DATAGRAMS = """
(sock := socket.socket(type=socket.SOCK_DGRAM)).bind((socket.gethostname(), 0))
tell(f"port{rank}", sock.getsockname()[1])
sock.sendto(b"%d" % rank, other := (f"rank-{1 - rank}", hear(f"port{1 - rank}")))
(probe := socket.socket(type=socket.SOCK_DGRAM)).connect(other)
print(sock.recv(9), probe.getsockname()[0] == socket.gethostbyname(socket.gethostname()))
"""


async def test_datagrams_reach_a_host_by_its_name_and_show_a_program_its_own_address(rig):
    run = rig.launch(await spec_of(rig, 2, DATAGRAMS), await rig.add_nodes("a", "a"))
    assert await output_of(rig, run) == ["b'1' True", "b'0' True"]


async def test_a_job_may_keep_the_kernels_tcp(rig):
    code = "s = socket.create_server(('127.0.0.1', 0)); print(os.getxattr(s.fileno(), 'system.sockprotoname')[:3])"
    run = rig.launch(await spec_of(rig, 1, code, TOWLINE_REAL_TCP="1"), await rig.add_nodes("a"))
    assert await output_of(rig, run) == ["b'TCP'"]


# Rank 1 sends all that the connection takes, and again after each round. Rank 0 reads only at the end.
SLOW_READER = """
def numbered(start, end):
    return b"".join(b"%15d," % at for at in range(start // 16, end // 16 + 1))[start % 16 :][: end - start]
outside = os.environ["OUTSIDE"]
if rank == 0:
    tell("port", (server := socket.create_server(("", 0))).getsockname()[1])
    sock = server.accept()[0]
    wait_for(os.environ["GO"])
    data = sock.makefile("rb").read()
    print(data == numbered(0, len(data)), len(data) == hear("sent"))
else:
    sock, sent, turn = socket.create_connection(("rank-0", hear("port"))), 0, 0
    while not os.path.exists(os.environ["GO"]):
        is_asked = os.path.exists(f"{outside}/ask-{turn}")
        try: sent += sock.send(numbered(sent, sent + 65536), socket.MSG_DONTWAIT)
        except BlockingIOError:
            if is_asked and sent > 4 << 20: tell(f"{outside}/sent-{turn}", sent); turn += 1
            time.sleep(0.01)
    tell("sent", sent), sock.close()
"""


@pytest.mark.parametrize("moves", [False, True])
async def test_neither_a_cut_nor_a_move_lets_a_sender_get_further_ahead_of_its_reader(rig, tmp_path, moves):
    (outside := tmp_path / "outside").mkdir()
    spec = await spec_of(rig, 2, SLOW_READER, OUTSIDE=str(outside), TOWLINE_WRITABLE=str(outside))
    run = rig.launch(spec, nodes := await rig.add_nodes("a", "a"))
    for turn in range(5):
        (outside / f"ask-{turn}").touch()
        assert await number_in(outside / f"sent-{turn}") < 20 << 20
        checkpoint = await run.cut()
        if moves:
            await run.stop()
            await (run := rig.launch(spec, nodes[: 1 + turn % 3], checkpoint)).report(Started)
    (rig.path / "go").touch()
    assert await output_of(rig, run) == ["True True"]


UNREAD = """
import fcntl, random
server, pairs = socket.create_server(("127.0.0.1", 0)), []
for number in range(12):
    ends = os.pipe() if number % 3 == 0 else socket.socketpair() if number % 3 == 1 else None
    ends = ends or (socket.create_connection(server.getsockname()), server.accept()[0])
    reader, writer = ends if number % 3 == 0 else [end.detach() for end in ends]
    pairs.append((reader, os.write(writer, random.Random(number).randbytes(60_000 if number % 3 < 2 else 2_000_000))))
pause()
print([open(fd, "rb").read(size) == random.Random(number).randbytes(size) for number, (fd, size) in enumerate(pairs)])
"""


async def test_unread_bytes_are_stored_in_chunks_and_not_in_a_manifest(rig):
    spec, nodes = await spec_of(rig, 1, UNREAD), await rig.add_nodes("a")
    checkpoint = await cut_at_pause(rig, run := rig.launch(spec, nodes), 1)
    await run.stop()
    [manifest] = (await rig._snapshot(checkpoint)).parts["images"]
    node = decode(await rig.store.reader(checkpoint.sites).get_manifest(manifest), NodeImages)
    assert not node.ranks and len(decode(node.small_ranks[0], RankImage).unread) > 1
    (rig.path / "go").touch()
    assert await output_of(rig, rig.launch(spec, nodes, checkpoint)) == [str([True] * 12)]


SHUT_DOWN = """
server = socket.create_server(("127.0.0.1", 0))
address = server.getsockname()
client = socket.create_connection(address) if os.environ["WAITS"] else None
server.shutdown(socket.SHUT_RDWR)
open(os.environ["GO"] + "-soon", "w").close(), wait_for(os.environ["GO"])
try: server.accept()
except OSError as error: print(errno.errorcode[error.errno], errno.errorcode[socket.socket().connect_ex(address)])
"""


@pytest.mark.parametrize("waits", ["", "a connection"])
async def test_a_listener_that_was_shut_down_is_saved_as_such(rig, waits):
    spec = await spec_of(rig, 1, SHUT_DOWN, WAITS=waits, TOWLINE_WRITABLE=str(rig.path))
    run = rig.launch(spec, nodes := await rig.add_nodes("a"))
    await patiently(until_there(run, rig.path, "go-soon", 1), 90)
    checkpoint = await run.cut()
    await run.stop()
    (rig.path / "go").touch()
    assert await output_of(rig, rig.launch(spec, nodes, checkpoint)) == ["EINVAL ECONNREFUSED"]
