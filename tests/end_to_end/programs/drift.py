"""drift.py STEPS: the mpi4py twin of drift.c. Each rank also passes a file to its neighbour."""

import hashlib
import os
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
field = np.arange(20_000, dtype=np.uint64) + rank
halo = np.empty_like(field)

with open(f"log.{rank}", "x") as log:
    for step in range(int(sys.argv[1])):
        count = 1 + step * 37 % 300 if step % 16 else len(field)
        requests = [world.Irecv(halo[:count], (rank - 1) % size), world.Isend(field[:count], (rank + 1) % size)]
        if not os.path.exists(os.environ.get("HURRY", "")):
            time.sleep(int(os.environ.get("STEP_MS", 0)) / 1000)
        MPI.Request.Waitall(requests)
        field[:count] = field[:count] * np.uint64(6364136223846793005) + halo[:count]
        if step % 10 == 0:
            Path(f"note.{rank}").write_text(hashlib.sha256(field).hexdigest())
            world.barrier()
            notes = world.allgather(Path(f"note.{(rank + 1) % size}").read_text()[:8])
            print(step, *notes, file=log, flush=True)
            if rank % 3 == 0:
                print(f"rank {rank} step {step}", *notes, flush=step % 20 == 0)
print(f"rank {rank} done")
