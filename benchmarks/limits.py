"""Prints what this machine can do for each stage of a checkpoint, and what Towline's pass over memory does beside it.

.venv/bin/python -m benchmarks.limits [--only memory|hash|pass|tcp|file] [--without-avx512] [--directory DIR]

It uses the cores that it is allowed, so narrow them with taskset. Rates are medians, with the worst run beside them.
CPU time is that of all threads, so a TCP row counts both ends.
"""

import argparse
import contextlib
import ctypes
import math
import mmap
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from towline.host.cpu import can_mask_cpuid, cpu_flags
from towline.pilot.image import baseline, codec, pages
from towline.pilot.image.buffers import Buffer
from towline.pilot.image.page_table import PageTable
from towline.pilot.page import NodePage
from towline.pilot.process import layout
from towline.pilot.run_directory import RunPath

MIB, CHUNK_BYTES, RUNS = 1 << 20, 4 << 20, 5
CORES = sorted(os.sched_getaffinity(0))
libc = ctypes.CDLL(None)
libc.memchr.argtypes = [ctypes.c_void_p, ctypes.c_int, ctypes.c_size_t]
threads = ThreadPoolExecutor(max(8, len(CORES)))


def fresh(size_bytes, advice=mmap.MADV_HUGEPAGE):
    memory = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        memory.madvise(advice)
    return memoryview(memory)


def filled(size_bytes):
    """Incompressible, and with no zero byte, so that memchr reads all of it."""
    memory, block = fresh(size_bytes), os.urandom(MIB).replace(b"\0", b"\1")
    for at in range(0, size_bytes, MIB):
        memory[at : at + MIB] = block
    return memory


def address(memory):
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def row(name, work, size_bytes, tidy=lambda: None):
    walls_s, cpus_s = [], []
    for _ in range(RUNS):
        began_s, cpu_s = time.perf_counter(), time.process_time()
        kept = work()  # freed after the clock has stopped
        walls_s.append(time.perf_counter() - began_s)
        cpus_s.append(time.process_time() - cpu_s)
        del kept
        tidy()
    rate, worst = size_bytes / statistics.median(walls_s) / 1e9, size_bytes / max(walls_s) / 1e9
    print(f"{name:44}{rate:7.2f}{worst:7.2f}{statistics.median(cpus_s) / size_bytes * 1e9:11.3f}", flush=True)


def memory_rows(data, _):
    size_bytes = len(data)
    sources, targets = ([filled(size_bytes) for _ in CORES] for _ in range(2))

    def read(core):
        libc.memchr(address(sources[core]), 0, size_bytes)

    def copy(core):
        ctypes.memmove(address(targets[core]), address(sources[core]), size_bytes)

    def touch(advice):
        (memory := fresh(size_bytes, advice))[::4096] = bytes(size_bytes // 4096)
        return memory

    for work in (read, copy):
        row(f"{work.__name__}, 1 core", lambda work=work: work(0), size_bytes)
        everywhere = f"{work.__name__}, {len(CORES)} cores"
        row(everywhere, lambda work=work: list(threads.map(work, range(len(CORES)))), size_bytes * len(CORES))
    row("first touch, 4 KiB pages", lambda: touch(mmap.MADV_NOHUGEPAGE), size_bytes)
    row("first touch, huge pages", lambda: touch(mmap.MADV_HUGEPAGE), size_bytes)


def hash_rows(data, _):
    aes, out = AESGCM(os.urandom(32)), filled(2 * MIB)  # a throwaway key, so one nonce will do

    def seal(piece):
        aes.encrypt_into(bytes(12), piece, None, out[: len(piece) + 16])

    for name, work in (("BLAKE3", lambda piece: blake3(piece).digest()), ("AES-256-GCM", seal)):
        row(
            f"{name}, in cache",
            lambda work=work: [work(data[: MIB // 4]) for _ in range(len(data) * 4 // MIB)],
            len(data),
        )
        row(
            f"{name}, from memory",
            lambda work=work: [work(data[at:][:MIB]) for at in range(0, len(data), MIB)],
            len(data),
        )

    def hash_in_cache(_):
        for _ in range(len(data) // MIB):
            blake3(data[:MIB]).digest()

    # Cores may share a physical one, and then each is slower.
    row(f"BLAKE3, {len(CORES)} cores", lambda: list(threads.map(hash_in_cache, CORES)), len(data) * len(CORES))


def pass_rows(data, _):
    """From a frozen buffer to hashed chunks, with the page table's upkeep; and from chunks to checked pages."""
    key, buffer, runs = codec.Key(), Buffer(), np.array([(1 << 30, len(data), False)])
    for _ in ("small pages", "huge pages"):
        buffer.allocate(len(data), math.inf)
    smooth = 15 + np.sin(np.arange(len(data) // 8) / 3000)
    smooth[np.arange(len(smooth)) % 1000 < 300] = 0  # land

    def cut(earlier, kept=None):
        table = earlier.carried_to(runs)
        parts = pages.from_buffer(buffer, table.pages)
        for chunk in pages.changed_chunks(key, table, parts, len(table.pages), lambda _: None):
            if kept is not None:
                kept.append(bytes(chunk))
        table.to_store_again(len(earlier.chunks))
        table.finish(key)
        return table

    for name, memory in (("incompressible", data), ("a smooth field", smooth.data.cast("B"))):
        os.pwrite(buffer.fd, memory, 0)
        table, window = cut(PageTable(), chunks := []), filled(codec.MAX_SLOTS * layout.PAGE_BYTES)
        numbers = table.pages["chunk"]
        slots = [np.arange(count, dtype=np.uint16) for count in np.bincount(numbers[numbers >= 0])]

        def restore(chunks=chunks, slots=slots, window=window):
            return [codec.decode(key, *pair, window) for pair in zip(chunks, slots, strict=True)]

        row(f"{name}: find, encode, hash", lambda: cut(PageTable()), len(data))
        row(f"  decode and check; {sum(map(len, chunks)) / len(data):.2f} is stored", restore, len(data))
    row("nothing has changed", lambda: cut(table), len(data))


def tcp_rows(data, _):
    window = filled(CHUNK_BYTES)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):

        def stream():
            sending = threads.submit(sender.sendall, data)
            for _ in range(len(data) // CHUNK_BYTES):
                receiver.recv_into(window, CHUNK_BYTES, socket.MSG_WAITALL)
            sending.result()

        row("TCP over loopback, one stream", stream, len(data))


def file_rows(data, directory):
    size_bytes, depth, path = 4 * len(data), 8, Path(directory, "pack")
    windows = filled(depth * CHUNK_BYTES)

    def each_chunk(flags, work):
        with open(os.open(path, flags), "rb", buffering=0) as file:

            def lane(first):
                for at in range(first * CHUNK_BYTES, size_bytes, depth * CHUNK_BYTES):
                    work(file.fileno(), first, at)

            list(threads.map(lane, range(depth)))
            os.fdatasync(file.fileno())

    def write(flags):
        with path.open("wb") as file:
            file.truncate(size_bytes)  # or direct writes would extend the file one at a time
        each_chunk(os.O_WRONLY | flags, lambda fd, _, at: os.pwrite(fd, data[at % len(data) :][:CHUNK_BYTES], at))

    def read():
        each_chunk(os.O_DIRECT, lambda fd, lane, at: os.preadv(fd, [windows[lane * CHUNK_BYTES :][:CHUNK_BYTES]], at))

    row("write and sync, buffered", lambda: write(0), size_bytes, path.unlink)
    row("write and sync, O_DIRECT", lambda: write(os.O_DIRECT), size_bytes, path.unlink)
    write(os.O_DIRECT)
    row("read, O_DIRECT", read, size_bytes)


def run_without_avx512(module):
    """Libraries ask the processor what it has, so they run under the library that hides features from a job."""
    if not can_mask_cpuid():
        sys.exit("this processor cannot hide its features")
    env = baseline.pin_to(
        [flag for flag in cpu_flags() if "avx512" not in flag and flag not in ("vaes", "vpclmulqdq")], {}
    )
    with tempfile.TemporaryDirectory() as directory:
        NodePage(RunPath(Path(directory)))
        env |= {"LD_PRELOAD": str(layout.LIBRARY), "TOWLINE_RUN_DIR": directory}
        arguments = [word for word in sys.argv[1:] if word != "--without-avx512"]
        return subprocess.run([sys.executable, "-m", module, *arguments], env=os.environ | env).returncode


def main():
    stages = {"memory": memory_rows, "hash": hash_rows, "pass": pass_rows, "tcp": tcp_rows, "file": file_rows}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", choices=stages, action="append")
    parser.add_argument("--without-avx512", action="store_true")
    parser.add_argument(
        "--megabytes", type=int, default=256, help="for each core; a multiple of 4, well above the cache"
    )
    parser.add_argument("--directory", help="for the files")
    args = parser.parse_args()
    if args.without_avx512:
        sys.exit(run_without_avx512(__spec__.name))
    print(f"{f'{len(CORES)} cores, load {os.getloadavg()[0]:.0f}':44}{'GB/s':>7}{'worst':>7}{'core-s/GB':>11}")
    with tempfile.TemporaryDirectory(dir=args.directory) as directory:
        for name in args.only or stages:
            stages[name](filled(args.megabytes * MIB), directory)


if __name__ == "__main__":
    main()
