"""An MPI program with the shape of a trace's member, which it takes as JSON. It needs only Python and MPICH.

Ranks form a ring. A step sleeps rather than computes, so that a lab can run more ranks than it has cores. Every
message and the whole state are checked, so a member that completes has the right result.
"""

import ctypes
import itertools
import json
import math
import random
import sys
import time
import zlib
from collections.abc import Callable

_WORLD, _BYTE, _STATUS_IGNORE = 0x44000000, 0x4C00010D, ctypes.c_void_p(1)  # fixed by the MPICH ABI
_PAGE_BYTES, _STAMP_BYTES = 4096, 16


def first_state(rank: int, size_bytes: int) -> bytearray:
    luck, state = random.Random(rank), bytearray()
    while len(state) < size_bytes:
        state += luck.randbytes(min(1 << 20, size_bytes - len(state)))
    return state


def stamp(rank: int, exchange: int) -> bytes:
    return rank.to_bytes(8, "little") + exchange.to_bytes(8, "little")


def main(overtime: Callable[[ctypes.CDLL], bool] = lambda _: False) -> None:
    """After its last step it takes more, for as long as `overtime` says so on all ranks alike."""
    member = json.loads(sys.argv[1])
    mpi = ctypes.CDLL("libmpi.so.12", ctypes.RTLD_GLOBAL)
    own_rank, size = ctypes.c_int(), ctypes.c_int()
    mpi.MPI_Init(None, None)
    mpi.MPI_Comm_rank(_WORLD, ctypes.byref(own_rank))
    mpi.MPI_Comm_size(_WORLD, ctypes.byref(size))
    rank = own_rank.value
    neighbours = (rank - 1) % size.value, (rank + 1) % size.value

    step_s, per_step = member["step_ms"] / 1000, member.get("exchanges_per_step", 1)
    steps = max(1, round(member["run_s"] / step_s))
    state = first_state(rank, int(member["state_bytes_per_rank"]))
    dirty = slice(0, int(len(state) * member.get("dirty_fraction", 1.0)), _PAGE_BYTES)
    dirty_pages = len(state[dirty])
    state[dirty] = bytes(dirty_pages)
    checksum = zlib.crc32(state)
    halo_bytes = max(_STAMP_BYTES, int(member["sent_bytes_per_rank_step"] / max(per_step, 1) / 2))
    sent, received = (ctypes.create_string_buffer(halo_bytes) for _ in range(2))

    exchange = 0
    for step in itertools.takewhile(lambda step: step < steps or overtime(mpi), itertools.count()):
        if step * step_s >= member.get("fails_after_run_s", math.inf):
            sys.exit(f"rank {rank} fails at step {step}, as the trace says it does")
        time.sleep(step_s)
        if state[dirty] != bytes([step % 256]) * dirty_pages:
            sys.exit(f"rank {rank} has the state of another step than {step}")
        state[dirty] = bytes([(step + 1) % 256]) * dirty_pages
        while exchange < (step + 1) * per_step:
            ctypes.memmove(sent, stamp(rank, exchange), _STAMP_BYTES)
            exchange_halos(mpi, sent, received, neighbours, exchange)
            exchange += 1

    state[dirty] = bytes(dirty_pages)
    if zlib.crc32(state) != checksum:
        sys.exit(f"the state of rank {rank} is damaged")
    if rank == 0:
        print(f"{member['id']}: {steps} steps and {math.ceil(steps * per_step)} exchanges on {size.value} ranks")
    mpi.MPI_Finalize()


def exchange_halos(
    mpi: ctypes.CDLL,
    sent: ctypes.Array[ctypes.c_char],
    received: ctypes.Array[ctypes.c_char],
    neighbours: tuple[int, int],
    exchange: int,
) -> None:
    """With both neighbours at once, so that it costs one crossing of a link."""
    sends = (ctypes.c_int * 2)()
    for side, peer in enumerate(neighbours):
        mpi.MPI_Isend(sent, len(sent), _BYTE, peer, side, _WORLD, ctypes.byref(sends, 4 * side))
    for side, peer in enumerate(neighbours):
        mpi.MPI_Recv(received, len(received), _BYTE, peer, 1 - side, _WORLD, _STATUS_IGNORE)
        if ctypes.string_at(received, _STAMP_BYTES) != stamp(peer, exchange):
            sys.exit(f"the halo from rank {peer} is not that of exchange {exchange}")
    mpi.MPI_Waitall(2, sends, _STATUS_IGNORE)


if __name__ == "__main__":
    main()
