"""What a job would lose if its node kept other jobs' cuts in memory. journal/keepers.md has the design.

.venv/bin/python -m benchmarks.keeper_noise [--ranks 16] [--mb-s 500]

Each rank has a core, computes for about 40 ms and spins at a barrier. Every other second a keeper receives bytes over
loopback, on the ranks' cores or on a spare one. The sender's core does TCP's own work, so a network card costs more.
"""

import argparse
import itertools
import multiprocessing
import os
import socket
import statistics
import time

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from benchmarks.limits import MIB, filled

STEP_S, PIECE_BYTES, KEPT_BYTES = 0.04, 4 * MIB, 512 * MIB


def is_keeping(at_s):
    return int(at_s) % 2


def compute(rounds, state=bytes(MIB)):
    for _ in range(rounds):
        blake3(state).digest()


def rank(number, rounds, reached, ends_s):
    for step in range(len(ends_s)):
        compute(rounds)
        reached[number] = step + 1
        while min(reached) <= step:
            pass
        ends_s[step] = time.monotonic()


def send(address, bytes_s):
    with socket.create_connection(address) as sock:
        piece, due_s = filled(PIECE_BYTES), time.monotonic()
        while True:
            time.sleep(max(0.0, (due_s := due_s + PIECE_BYTES / bytes_s) - time.monotonic()))
            if is_keeping(time.monotonic()):
                sock.sendall(piece)


def keep(listener, checks, kept):
    """With `checks` it also deciphers and hashes, as for a cut that is to count."""
    sock, memory, cipher = listener.accept()[0], filled(KEPT_BYTES), AESGCM(bytes(32))
    opened = filled(2 * PIECE_BYTES)[: PIECE_BYTES + 16]
    for at in itertools.cycle(range(0, KEPT_BYTES, PIECE_BYTES)):
        kept.value += sock.recv_into(piece := memory[at : at + PIECE_BYTES], 0, socket.MSG_WAITALL)
        if checks:
            cipher.encrypt_into(bytes(12), piece, None, opened)  # costs what opening does
            blake3(opened).digest()


def start(cores, work, *args):
    (process := multiprocessing.Process(target=work, args=args, daemon=True)).start()
    os.sched_setaffinity(process.pid, cores)
    return process


def measure(args, cores, keepers_cores, checks):
    began_s = time.process_time()
    compute(200)
    rounds = round(200 * STEP_S / (time.process_time() - began_s))
    reached, ends_s = multiprocessing.RawArray("q", args.ranks), multiprocessing.RawArray("d", args.steps)
    kept = multiprocessing.RawValue("q")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender = start(cores[-1:], send, listener.getsockname(), args.mb_s * 1e6)
        keeper = start(keepers_cores, keep, listener, checks, kept)
        while (before_bytes := kept.value) < KEPT_BYTES:
            time.sleep(0.05)
        for each in [start([cores[at]], rank, at, rounds, reached, ends_s) for at in range(args.ranks)]:
            each.join()
        gigabytes = (kept.value - before_bytes) / 1e9
        for each in (sender, keeper):
            each.kill()
            each.join()
    steps = list(itertools.pairwise(ends_s))
    quiet_s = statistics.mean(end - start for start, end in steps if not (is_keeping(start) or is_keeping(end)))
    return quiet_s, (ends_s[-1] - ends_s[0] - len(steps) * quiet_s) / gigabytes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"ranks": 16, "mb-s": 500, "steps": 200}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    places = {"the ranks' cores": cores[: args.ranks], "a spare core": cores[-3:-2]}
    for (place, keepers_cores), checks in itertools.product(places.items(), (False, True)):
        quiet_s, lost_s = measure(args, cores, keepers_cores, checks)
        what = "keeping and checking" if checks else "keeping"
        print(f"{what}, on {place}: the job loses {lost_s:.3f} s for each GB; a quiet step is {quiet_s * 1e3:.1f} ms")


if __name__ == "__main__":
    main()
