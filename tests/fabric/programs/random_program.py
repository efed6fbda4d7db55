"""usage: mpiexec -n N python -m mpi4py random_program.py SEED STEPS KINDS

Every rank draws the same plan. A step starts some operations and is a generator: it is finished up to four steps
later, so requests of many kinds overlap and are pending at cuts. Each payload follows from its step, sender and number,
and is checked on arrival. Each step prints one line on each rank, which does not depend on timing.
KINDS is a list such as `wildcard,cancel` or `-threads`.
"""
# ruff: noqa: B905

import os
import random
import sys
import threading
import time
import zlib

import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
seed, steps, chosen = int(sys.argv[1]), int(sys.argv[2]), [kind for kind in sys.argv[3].split(",") if kind]
pace_s = float(os.environ.get("PACE_S", 0))
NOISE = np.random.default_rng(seed).integers(0, 256, 6 << 20, np.uint8)


def allowed(kind):
    return f"-{kind}" not in chosen and (kind in chosen or all(each[0] == "-" for each in chosen))


def noise(key, size):
    start = zlib.crc32(repr(key).encode()) % (1 << 20)
    return NOISE[start : start + size].copy()


def empty(size):
    return np.full(size, 0xEE, np.uint8)


def check(got, key, size):
    assert len(got) == size and np.array_equal(got, noise(key, size)), (
        f"wrong payload {key}: {len(got)} of {size} bytes"
    )


def crc(*arrays):
    return zlib.crc32(b"".join(np.ascontiguousarray(each).tobytes() for each in arrays))


def size_from(rng, most=4 << 20):
    edge = rng.choice([0, 8, 64, 1024, 4096, 16384, 65536] * 3 + [1 << 18, 1 << 20, 4 << 20])
    return min(most, max(0, edge + rng.randint(-70, 70) if rng.random() < 0.5 else int(edge * rng.random())))


def complete(requests, how):
    if how == 0:
        MPI.Request.Waitall(requests)
    while how == 1 and not MPI.Request.Testall(requests):
        os.sched_yield()
    while how == 2 and MPI.Request.Waitany(requests) != MPI.UNDEFINED:
        pass
    while how == 3 and MPI.Request.Waitsome(requests) is not None:
        pass


def receive_any(comm, tag, how, room):
    """One message from anybody: its source and bytes."""
    status = MPI.Status()
    if how == "recv":
        comm.Recv(data := np.empty(room, np.uint8), MPI.ANY_SOURCE, tag, status)
        return status.source, data[: status.Get_count()]
    if how == "probe":
        comm.Probe(MPI.ANY_SOURCE, tag, status)
    while how == "iprobe" and not comm.Iprobe(MPI.ANY_SOURCE, tag, status):
        os.sched_yield()
    message = comm.Mprobe(MPI.ANY_SOURCE, tag, status) if how == "mprobe" else None
    while how == "improbe" and not (message := comm.Improbe(MPI.ANY_SOURCE, tag, status)):
        os.sched_yield()
    data = empty(status.Get_count())
    message.Recv(data) if message else comm.Recv(data, status.source, tag)
    return status.source, data


def plan_traffic(rng, comm):
    """(sender, receiver, size, is synchronous), in the order of sending."""
    burst = rng.random() < 0.08
    return [
        (
            rng.randrange(comm.size),
            rng.randrange(comm.size),
            size_from(rng, 3000 if burst else 4 << 20),
            rng.random() < 0.2,
        )
        for _ in range(rng.randrange(2000) if burst else rng.randrange(1, 14))
    ]


def start_sends(comm, plan, tag):
    return [
        (comm.Issend if sync else comm.Isend)(noise((tag, n), size), to, tag)
        for n, (source, to, size, sync) in enumerate(plan)
        if source == comm.rank
    ]


def check_in_order(comm, plan, tag, arrivals):
    due = {
        source: [(n, size) for n, (s, to, size, _) in enumerate(plan) if (s, to) == (source, comm.rank)][::-1]
        for source in range(comm.size)
    }
    for source, data in arrivals:
        n, size = due[source].pop()
        check(data, (tag, n), size)
    assert not any(due.values())
    return len(arrivals)


def wildcard(rng, comm, tag):
    plan, how, wait = (
        plan_traffic(rng, comm),
        rng.choice(["recv", "probe", "iprobe", "mprobe", "improbe"]),
        rng.randrange(4),
    )
    sends, room = start_sends(comm, plan, tag), max([0, *(each[2] for each in plan)])
    yield
    arrivals = [receive_any(comm, tag, how, room) for _, to, _, _ in plan if to == comm.rank]
    complete(sends, wait)
    return how, check_in_order(comm, plan, tag, arrivals)


def preposted(rng, comm, tag):
    plan = plan_traffic(rng, comm)
    rooms = [np.empty(max(each[2] for each in plan), np.uint8) for _, to, _, _ in plan if to == comm.rank]
    receives, statuses = [comm.Irecv(room, MPI.ANY_SOURCE, tag) for room in rooms], []
    yield
    sends = start_sends(comm, plan, tag)
    yield
    MPI.Request.Waitall(receives, statuses), MPI.Request.Waitall(sends)
    return check_in_order(comm, plan, tag, [(s.source, room[: s.Get_count()]) for s, room in zip(statuses, rooms)])


def held_message(rng, comm, tag):
    """A message is matched, and received only steps later."""
    size, right, left = size_from(rng), (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size
    send = comm.Isend(noise((tag, comm.rank), size), right, tag)
    message = comm.Mprobe(left, tag)
    yield
    receive = message.Irecv(data := empty(size))
    yield
    MPI.Request.Waitall([send, receive])
    return check(data, (tag, left), size)


def cancel(rng, comm, tag):
    """A cancel races a message, which must then arrive exactly once."""
    size, right, left, status = size_from(rng), (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size, MPI.Status()
    source, sends_first = rng.choice([left, MPI.ANY_SOURCE]), rng.random() < 0.5
    data, is_persistent = empty(size), rng.random() < 0.3
    receive = (comm.Recv_init if is_persistent else comm.Irecv)(data, source, tag)
    if is_persistent:
        MPI.Prequest.Startall([receive])
    send = comm.Isend(noise((tag, comm.rank), size), right, tag) if sends_first else None
    yield
    send = send if sends_first else comm.Isend(noise((tag, comm.rank), size), right, tag)
    receive.Cancel(), receive.Wait(status)
    if is_persistent:
        receive.Free()
    if status.Is_cancelled():
        assert (data == 0xEE).all()
        comm.Recv(data, source, tag)
    send.Wait()
    return check(data, (tag, left), size), comm.Iprobe(MPI.ANY_SOURCE, tag)


def truncated(rng, comm, tag):
    """A message that is too long is an error, and the next one is unharmed."""
    size, right, left = size_from(rng) + 2, (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size
    sends = [comm.Isend(noise((tag, comm.rank, n), size), right, tag) for n in range(2)]
    yield
    try:
        outcome = comm.Recv([data := empty(size), size // 2, MPI.BYTE], left, tag)
    except MPI.Exception as error:
        outcome = error.error_class
    assert (data[size // 2 :] == 0xEE).all()
    comm.Recv(data, left, tag), MPI.Request.Waitall(sends)
    return outcome, check(data, (tag, left, 1), size)


def buffered(rng, comm, tag):
    size, right, left = size_from(rng, 1 << 20), (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size
    comm.Bsend(noise((tag, comm.rank), size), right, tag)
    yield
    comm.Recv(data := empty(size), left, tag)
    check(data, (tag, left), size)
    comm.Sendrecv_replace(data, left, tag, right, tag) if size % 2 else comm.Isendrecv_replace(
        data, left, tag, right, tag
    ).Wait()
    return check(data, (tag, comm.rank), size)


def persistent(rng, comm, tag):
    size, shift, wait = size_from(rng), rng.randrange(comm.size), rng.randrange(4)
    out, back, source = empty(size), empty(size), (comm.rank - shift) % comm.size
    requests = [
        comm.Recv_init(back, source, tag),
        rng.choice([comm.Send_init, comm.Ssend_init])(out, (comm.rank + shift) % comm.size, tag),
    ]
    for round in range(rng.randrange(1, 4)):
        out[:] = noise((tag, comm.rank, round), size)
        MPI.Prequest.Startall(requests)
        yield
        complete(requests, wait)
        check(back, (tag, source, round), size)
    return [request.Free() for request in requests]


def partitioned(rng, comm, tag):
    parts, width, right, left = (
        rng.choice([1, 2, 8]),
        size_from(rng, 200_000) + 1,
        (comm.rank + 1) % comm.size,
        (comm.rank - 1) % comm.size,
    )
    out, back = empty(parts * width), empty(parts * width)
    send, receive = comm.Psend_init(out, parts, right, tag), comm.Precv_init(back, parts, left, tag)
    for round in range(rng.randrange(1, 3)):
        receive.Start(), send.Start()
        out[:], order = noise((tag, comm.rank, round), len(out)), rng.sample(range(parts), parts)
        for part in order[1:]:
            send.Pready(part)
        yield
        send.Pready(order[0])
        MPI.Request.Waitall([send, receive])
        check(back, (tag, left, round), len(out))
    return send.Free(), receive.Free()


def scattered_type(rng, size):
    """A type with `size` bytes, and where they lie."""
    block = rng.choice([each for each in (1, 3, 8, 48, 1024) if size % each == 0 and size // each <= 40_000])
    count, gap, how = size // block, rng.randrange(1, 9), rng.randrange(3)
    starts = np.arange(count) * (block + gap)
    if how == 0:
        made = MPI.BYTE.Create_vector(count, block, block + gap)
    elif how == 1:
        starts = np.random.default_rng(gap).permutation(starts)
        made = MPI.BYTE.Create_indexed_block(block, starts.tolist())
    else:
        made = MPI.BYTE.Create_subarray([count, block + gap], [count, block], [0, 0])
    return made.Commit(), (starts[:, None] + np.arange(block)).ravel(), count * (block + gap)


def datatypes(rng, comm, tag):
    size, right, left = (
        rng.choice([48, 3072 * rng.randrange(1, 300)]),
        (comm.rank + 1) % comm.size,
        (comm.rank - 1) % comm.size,
    )
    (out_type, out_at, out_room), (back_type, back_at, back_room) = scattered_type(rng, size), scattered_type(rng, size)
    out, back = empty(out_room), empty(back_room)
    out[out_at] = noise((tag, comm.rank), size)
    requests = [comm.Isend([out, 1, out_type], right, tag), comm.Irecv([back, 1, back_type], left, tag)]
    out_type.Free(), back_type.Free()
    yield
    MPI.Request.Waitall(requests)
    return check(back[back_at], (tag, left), size), crc(back)


def compose(first, second, datatype):
    """Pairs (a, b) stand for x -> a x + b: associative, and not commutative."""
    f, g = (np.frombuffer(each, np.uint64).reshape(-1, 2) for each in (first, second))
    g[:, 1], g[:, 0] = f[:, 1] * g[:, 0] + g[:, 1], f[:, 0] * g[:, 0]


COMPOSE, PAIR = MPI.Op.Create(compose, commute=False), MPI.UINT64_T.Create_contiguous(2).Commit()


def collective(rng, comm, tag):
    count, root, form = (
        size_from(rng, 300_000) // 16,
        rng.randrange(comm.size),
        rng.choice(["blocking", "blocking", "immediate", "immediate", "persistent"]),
    )
    name = rng.choice(
        [
            "Barrier",
            "Bcast",
            "Allreduce",
            "Reduce",
            "Scan",
            "Exscan",
            "Reduce_scatter_block",
            "Allgather",
            "Gather",
            "Scatter",
            "Alltoall",
            "Alltoallv",
            "Gatherv",
            "Scatterv",
            "Allgatherv",
        ]
    )
    op, unit = rng.choice([(MPI.SUM, MPI.UINT64_T), (MPI.BXOR, MPI.UINT64_T), (COMPOSE, PAIR)])
    one, every = (noise((tag, comm.rank), 16 * count * n) | 1 for n in (1, comm.size))
    to_one, to_every = empty(len(one)), empty(len(every))
    counts = [(comm.rank + other) * 977 % (16 * count + 1) for other in range(comm.size)]
    shares = [rng.choice([0, rng.randint(0, 16 * count), 16 * count]) for _ in range(comm.size)]
    arguments = {
        "Barrier": (),
        "Bcast": (one, root),
        "Reduce": ([one, unit], [to_one, unit], op, root),
        "Reduce_scatter_block": ([every, unit], [to_one, unit], op),
        "Allgather": (one, to_every),
        "Gather": (one, to_every, root),
        "Scatter": (every, to_one, root),
        "Alltoall": (every, to_every),
        "Gatherv": (one[: shares[comm.rank]], [to_every, shares], root),
        "Allgatherv": (one[: shares[comm.rank]], [to_every, shares]),
        "Scatterv": ([every, shares], to_one[: shares[comm.rank]], root),
        "Alltoallv": ([every, counts], [to_every, counts]),
    }.get(name, ([one, unit], [to_one, unit], op))
    yield from in_form(comm, name, form, arguments)
    undefined = (name == "Exscan" and comm.rank == 0) or (name in ("Reduce", "Gather", "Gatherv") and comm.rank != root)
    return name, form, undefined or crc(one, to_one, to_every)


def in_form(comm, name, form, arguments):
    if form == "blocking":
        return getattr(comm, name)(*arguments)
    request = getattr(comm, "I" + name.lower() if form == "immediate" else name + "_init")(*arguments)
    for _ in range(1 if form == "immediate" else 2):
        form == "immediate" or request.Start()
        yield
        request.Wait()
    form == "immediate" or request.Free()


def neighbours(rng, comm, tag):
    edges = [(a, b) for a in range(comm.size) for b in range(comm.size) if rng.random() < 0.5]
    if rng.random() < 0.5:
        graph = comm.Create_cart(MPI.Compute_dims(comm.size, 2), [rng.random() < 0.5, False])
    else:
        graph = comm.Create_dist_graph_adjacent(
            [a for a, b in edges if b == comm.rank], [b for a, b in edges if a == comm.rank]
        )
    size, name, form = (
        size_from(rng, 200_000),
        rng.choice(["Neighbor_allgather", "Neighbor_alltoall"]),
        rng.choice(["blocking", "immediate", "persistent"]),
    )
    out, back = noise((tag, comm.rank), size * max(1, graph.outdegree)), empty(size * max(1, graph.indegree))
    yield from in_form(graph, name, form, ([out, size, MPI.BYTE], [back, size, MPI.BYTE]))
    graph.Free()
    return name, form, crc(back)


def intercomm(rng, comm, tag):
    if comm.size < 2:
        return None
    border, size = rng.randrange(1, comm.size), size_from(rng, 200_000)
    half = comm.Split(high := comm.rank >= border)
    inter = half.Create_intercomm(0, comm, 0 if high else border, tag)
    half.Free()
    gather = inter.Iallgather(noise((tag, comm.rank), size), back := empty(size * inter.remote_size))
    sends = [inter.Isend(noise((tag, comm.rank, other), size), other, tag) for other in range(inter.remote_size)]
    yield
    for _ in sends:
        source, data = receive_any(inter, tag, "mprobe", 0)
        check(data, (tag, source + (0 if high else border), inter.rank), size)
    MPI.Request.Waitall([gather, *sends])
    merged = inter.Merge(not high)
    result = crc(back), merged.rank, merged.allreduce(comm.rank)
    inter.Free(), merged.Free()
    return result


def duplicate(rng, comm, tag):
    copy, request = comm.Idup()
    yield
    request.Wait()
    result = yield from rng.choice([collective, wildcard])(rng, copy, tag)
    copy.Free()
    return result


def threads(rng, comm, tag):
    """Threads exchange with their like on other ranks, while the main thread goes on with later steps."""

    def work(rng, copy):
        for inner in range(4):
            running = rng.choice([wildcard, collective, persistent, cancel, preposted])(rng, copy, tag + inner)
            while (result := advance(running)) is RUNNING:
                pass
            results.setdefault(copy.name, []).append(result)

    results, copies = {}, [comm.Dup() for _ in range(rng.randrange(1, 4))]
    for n, copy in enumerate(copies):
        copy.name = str(n)
    rank_processes = [threading.Thread(target=work, args=(random.Random(rng.random()), copy)) for copy in copies]
    [each.start() for each in rank_processes]
    yield
    [each.join() for each in rank_processes], [copy.Free() for copy in copies]
    return sorted(results.items())


def window(rng, comm, tag):
    """Several puts, gets and accumulates of any size in one epoch, and then small atomic operations."""
    size, count, rounds = size_from(rng, 1 << 20), rng.randrange(1, 5), rng.randrange(1, 4)
    right, left, old = (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size, np.zeros(1, np.int64)
    memory, got = np.zeros(8 + 3 * count * size, np.uint8), np.zeros((count, size), np.uint8)
    put_here, added_here, read_here = memory[8:].reshape(3, count, size)
    out = [noise((tag, comm.rank, n), size) for n in range(count)]
    read_here[:] = out
    win = MPI.Win.Create(memory, comm=comm)
    win.Fence()
    for n in range(count):
        win.Put(out[n], right, (8 + n * size, size, MPI.UNSIGNED_CHAR))
        win.Accumulate(out[n], right, (8 + (count + n) * size, size, MPI.UNSIGNED_CHAR), MPI.SUM)
        win.Get(got[n], left, (8 + (2 * count + n) * size, size, MPI.UNSIGNED_CHAR))
    yield
    win.Fence(MPI.MODE_NOSUCCEED)
    for n in range(count):
        [check(rows[n], (tag, left, n), size) for rows in (put_here, added_here, got)]
    comm.Barrier()
    tickets = []
    for _ in range(rounds):
        win.Lock(0, MPI.LOCK_SHARED), win.Fetch_and_op(one := np.ones(1, np.int64), old, 0), win.Unlock(0)
        tickets.append(int(old[0] * one[0]))
    tickets = sorted(comm.allreduce(tickets))
    win.Free()
    return tickets == list(range(rounds * comm.size))


RUNNING = object()


def advance(running):
    try:
        next(running)
        return RUNNING
    except StopIteration as end:
        return end.value


def die(arguments):
    sys.excepthook(arguments.exc_type, arguments.exc_value, arguments.exc_traceback)
    world.Abort(3)


KINDS = {
    wildcard: 5,
    preposted: 3,
    held_message: 1,
    cancel: 3,
    truncated: 1,
    buffered: 1,
    persistent: 2,
    partitioned: 2,
    datatypes: 2,
    collective: 10,
    neighbours: 2,
    intercomm: 1,
    duplicate: 2,
    threads: 0.3,
    window: 1,
}
threading.excepthook = die
MPI.Attach_buffer(bytearray(16 << 20))
shuffled = random.Random(seed).sample(range(world.size), world.size)
communicators, pending = [world, world, world.Split(0, shuffled[world.rank]), world.Split(shuffled[world.rank] % 2)], []
for step in range(steps + 40):
    rng = random.Random(f"{seed} {step}")
    [kind], comm, lag, sleeper = (
        rng.choices(list(KINDS), KINDS.values()),
        rng.choice(communicators),
        rng.randrange(1, 5),
        rng.randrange(world.size),
    )
    if step < steps and allowed(kind.__name__):
        pending.append([step, lag, step, kind.__name__, kind(rng, comm, 8 * step)])
    for item in [each for each in pending if each[0] == step]:
        item[0] += item[1]
        if (result := advance(item[4])) is not RUNNING:
            os.write(1, f"{item[2]:05} r{world.rank} {item[3]} -> {result}\n".encode())
            pending.remove(item)
    time.sleep(pace_s * (sleeper == world.rank))
assert not pending
