"""descriptors.py SEED RANKS ROUNDS MANY: the ranks of one node make, pass, unlink, map and seal random objects.

All draw the same numbers, and act one at a time. After each round they print what they see, and wait for a file. At
some of those pauses two ranks hold what no checkpoint can give to both. One rank also opens MANY further descriptors.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import random
import select
import socket
import sys
import time
from dataclasses import dataclass, field

SEED, RANKS, ROUNDS, MANY = map(int, sys.argv[1:])
RANK, NAME, SIZE, STEPS = int(os.environ["PMI_RANK"]), os.environ["NAME"], 3 * 4096, 60
FILES = ("memfd", "sealable", "shm", "file")
UNSHAREABLE = ("pipe", "eventfd", "socket", "TCP socket", "epoll")
ACTIONS = ("make", "pass", "pass", "unlink", "map", "map", "store", "store", "seal", "write", "reopen", "close")
END = b"end" + bytes(5)
SEALS = (fcntl.F_SEAL_GROW, fcntl.F_SEAL_SHRINK, fcntl.F_SEAL_SEAL, 16)  # the last forbids writing from then on
chance, links = random.Random(SEED), {}


@dataclass
class Thing:
    kind: str
    number: int
    holders: set  # the ranks that have a descriptor
    path: str = ""
    fds: list = field(default_factory=list)  # this rank's, with the one to read from first
    view: memoryview | None = None


def log(*words):
    print(RANK, *words)


def outcome(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return f"error {error.errno}"


def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.01)


def link_all(turn):
    with socket.create_server(path := f"desk-{turn}-{RANK}", family=socket.AF_UNIX) as desk:
        open(f"{path}.up", "w").close()
        for other in range(RANK):
            wait_for(f"desk-{turn}-{other}.up")
            (link := socket.socket(socket.AF_UNIX)).connect(f"desk-{turn}-{other}")
            link.send(bytes([RANK]))
            links[other] = link
        while len(links) < RANKS - 1:
            link = desk.accept()[0]
            links[link.recv(1)[0]] = link


def barrier():
    for link in links.values():
        link.send(b".")
    for link in links.values():
        assert link.recv(1) == b"."


def make(thing):
    if thing.kind in FILES:
        if thing.path:
            fd = os.open(thing.path, os.O_RDWR | os.O_CREAT, 0o600)
        else:
            fd = os.memfd_create(f"thing-{thing.number}", os.MFD_ALLOW_SEALING * (thing.kind == "sealable"))
        os.ftruncate(fd, SIZE)
        return [fd]
    if thing.kind == "pipe":
        return list(os.pipe2(os.O_NONBLOCK))
    if thing.kind == "eventfd":
        return [os.eventfd(0, os.EFD_NONBLOCK)]
    if thing.kind == "epoll":
        with select.epoll() as epoll:
            return [os.dup(epoll.fileno())]
    if thing.kind == "socket":
        pair = socket.socketpair()
    else:
        with socket.create_server(("127.0.0.1", 0)) as server:
            pair = socket.create_connection(server.getsockname()), server.accept()[0]
    return [end.detach() for end in pair]


def hand_over(thing, giver, taker):
    if giver == RANK:
        socket.send_fds(links[taker], [b"!"], thing.fds[:1])
    if taker == RANK:
        thing.fds = socket.recv_fds(links[giver], 1, 1)[1]
    thing.holders.add(taker)


def close(thing, rank):
    thing.holders.discard(rank)
    while rank == RANK and thing.fds:
        os.close(thing.fds.pop())


def view_of(fd, keeps_descriptor):
    if keeps_descriptor:
        return memoryview(mmap.mmap(fd, SIZE))
    (call := ctypes.CDLL(None).mmap).restype, call.argtypes = ctypes.c_long, [ctypes.c_long] * 6
    if (start := call(0, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, 0)) == -1:
        raise PermissionError
    return memoryview((ctypes.c_char * SIZE).from_address(start)).cast("B")


def use_file(thing, rank, action, at, data, seal):
    if action == "unlink" and thing.path:
        if rank == RANK:
            os.unlink(thing.path)
        thing.path = ""
    elif rank != RANK:
        return
    elif action == "map" and not thing.view:
        with contextlib.suppress(PermissionError):
            thing.view = view_of(thing.fds[0], keeps_descriptor=at % 2)
    elif action == "store" and thing.view:
        thing.view[at : at + len(data)] = data
    elif action == "seal" and thing.kind == "sealable":
        log("seal", thing.number, outcome(fcntl.fcntl, thing.fds[0], fcntl.F_ADD_SEALS, seal))
    elif action == "reopen" and thing.kind != "file":
        thing.fds.insert(0, os.open(f"/proc/self/fd/{thing.fds[0]}", os.O_RDWR))
    else:
        log("write", thing.number, outcome(os.write, thing.fds[0], data), os.lseek(thing.fds[0], 0, os.SEEK_CUR))


def step(things):
    rank, other = chance.sample(range(RANKS), 2)
    action = chance.choice(ACTIONS)
    at, data, seal = chance.randrange(SIZE - 8), chance.randbytes(8), chance.choice(SEALS)
    if action == "make" or not (own := [each for each in things if rank in each.holders]):
        things.append(thing := Thing(chance.choice(FILES * 2 + UNSHAREABLE), len(things), {rank}))
        thing.path = {"shm": f"/dev/shm/{NAME}-{thing.number}", "file": f"file-{thing.number}"}.get(thing.kind, "")
        thing.fds = make(thing) if rank == RANK else []
    elif (thing := chance.choice(own)).kind not in FILES:
        if rank == RANK and thing.kind != "epoll":
            os.write(thing.fds[-1], data[:4] + bytes(4))
    elif action == "pass" and other not in thing.holders:
        hand_over(thing, rank, other)
    elif action == "close":
        close(thing, rank)
    else:
        use_file(thing, rank, action, at, data, seal)


def show(thing):
    if thing.view:
        log("view", thing.number, hash(int.from_bytes(thing.view[:], "little")))
    if thing.fds and thing.kind in FILES:
        content = hash(int.from_bytes(os.pread(thing.fds[0], 2 * SIZE, 0), "little"))
        log("file", thing.number, content, os.lseek(thing.fds[0], 0, os.SEEK_CUR), os.fstat(thing.fds[0]).st_size)
        if thing.kind in ("memfd", "sealable"):
            log("seals", thing.number, fcntl.fcntl(thing.fds[0], fcntl.F_GET_SEALS))
    elif thing.fds and thing.kind != "epoll":
        os.write(thing.fds[-1], END)
        data = os.read(thing.fds[0], 4096)
        while thing.kind != "eventfd" and not data.endswith(END):
            data += os.read(thing.fds[0], 4096)
        log("stream", thing.number, data.hex())


def main():
    things, crowd = [], []
    for turn in range(ROUNDS):
        link_all(turn)
        for _ in range(STEPS):
            step(things)
            barrier()
        if turn == 0 and RANK == SEED % RANKS:
            crowd = [Thing(("pipe", "socket")[number % 2], -number, {RANK}) for number in range(MANY // 2)]
            for thing in crowd:
                thing.fds = make(thing)
        obstacle = Thing(UNSHAREABLE[(SEED + turn // 2) % len(UNSHAREABLE)], 0, {0}) if turn % 2 else None
        if obstacle:
            obstacle.fds = make(obstacle) if RANK == 0 else []
            hand_over(obstacle, 0, 1)
        barrier()
        while links:
            links.popitem()[1].close()
        print(f"{RANK} paused {turn}", obstacle.kind if obstacle else "", flush=True)
        open(f"{os.environ['OUTSIDE']}/paused-{turn}-{RANK}", "w").close()
        wait_for(f"{os.environ['OUTSIDE']}/go-{turn}")
        if obstacle:
            close(obstacle, RANK)
        link_all(f"after-{turn}")
        for thing in (*things, *crowd):
            show(thing)
        barrier()
        while links:
            links.popitem()[1].close()
    for thing in things:
        if thing.path and RANK == 0:
            os.unlink(thing.path)


main()
