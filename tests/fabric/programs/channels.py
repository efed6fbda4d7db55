"""Two ranks of a node use the channels that the arguments name. The first argument makes their names unique."""

import os
import signal
import socket
import subprocess
import sys

from mpi4py import MPI

world, (unique, *uses) = MPI.COMM_WORLD, sys.argv[1:]


def fails(call, *arguments):
    try:
        call(*arguments)
    except (ProcessLookupError, FileNotFoundError, ConnectionRefusedError):
        return
    raise AssertionError(f"{call} found something")


def send_to_first(family, kind, address):
    with socket.socket(family, kind) as sock:
        if world.rank == 0:
            sock.bind(address)
            if kind == socket.SOCK_STREAM:
                sock.listen()
        address = world.bcast(sock.getsockname() if family == socket.AF_INET and world.rank == 0 else address)
        if world.rank == 0:
            assert (sock.accept()[0] if kind == socket.SOCK_STREAM else sock).recv(1) == b"x"
        elif kind == socket.SOCK_STREAM:
            sock.connect(address)
            sock.send(b"x")
        else:
            sock.sendto(b"x", address)
        world.Barrier()


def use_signal():
    os.kill(world.allgather(os.getpid())[1 - world.rank], 0)


def use_group():
    """Whose leader has ended."""
    leader = subprocess.Popen(["sh", "-c", "sleep 600 >/dev/null 2>&1 &"], process_group=0)
    leader.wait()
    os.killpg(world.allgather(leader.pid)[1 - world.rank], signal.SIGKILL)


def use_path():
    send_to_first(socket.AF_UNIX, socket.SOCK_STREAM, f"{os.environ['TMPDIR']}/{unique}")


def use_relative():
    send_to_first(socket.AF_UNIX, socket.SOCK_STREAM, unique)
    world.rank or os.unlink(unique)


def use_abstract():
    send_to_first(socket.AF_UNIX, socket.SOCK_STREAM, f"\0{unique}")


def use_datagram():
    send_to_first(socket.AF_UNIX, socket.SOCK_DGRAM, f"{os.environ['TMPDIR']}/{unique}")


def use_udp():
    send_to_first(socket.AF_INET, socket.SOCK_DGRAM, ("127.0.0.1", 0))


def use_ended_child():
    (child := subprocess.Popen(["true"], start_new_session=True)).wait()
    for each in world.allgather(child.pid):
        fails(os.kill, each, signal.SIGCONT)
        fails(os.killpg, each, 0)


def use_daemon():
    os.kill(int(subprocess.check_output("setsid sleep 600 >/dev/null 2>&1 & echo $!", shell=True)), signal.SIGKILL)


def use_own_socket():
    """The other rank's has the same last part."""
    os.makedirs(folder := f"{os.environ['TMPDIR']}/{world.rank}", exist_ok=True)
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        for turn in range(2):
            if turn == world.rank:
                fails(client.connect, f"{folder}/socket")
                server.bind(f"{folder}/socket")
                server.listen()
                client.connect(f"{folder}/socket")
            world.Barrier()
    os.unlink(f"{folder}/socket")


def use_no_socket():
    for name in (f"\0{unique}", unique, f"/{unique}/socket"):
        with socket.socket(socket.AF_UNIX) as client:
            fails(client.connect, name)


def use_no_listener():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        fails(socket.create_connection, unused.getsockname())


def use_udp_client():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.bind(("", 0))
        client.connect(("127.0.0.1", 9))
        client.getsockname()


for use in uses:
    globals()[f"use_{use}"]()
    world.Barrier()
