"""Ranks spawn workers, which spawn one more. All of them then trade messages until $STOP exists.

Between rounds a short-lived process comes and goes, so cuts fall inside spawns too.
"""

import os
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

world, parent = MPI.COMM_WORLD, MPI.Comm.Get_parent()
role = sys.argv[1] if parent else "rank"


def spawn(comm, *roles, count=1, root=0):
    return comm.Spawn_multiple([sys.executable] * len(roles), [[__file__, each] for each in roles], count, root=root)


if role == "visitor":
    parent.send(parent.recv(source=0) + 1, 0)
    parent.Disconnect()
    sys.exit()
if role == "rank":
    everyone = spawn(world, "left", "right", count=[2, 1], root=world.size - 1).Merge(high=False)
else:
    everyone = parent.Merge(high=True)
if role != "grandchild":
    everyone = spawn(everyone, "grandchild", root=everyone.size - 1).Merge(high=False)
me, size = everyone.rank, everyone.size
print(role, world.rank, world.size, world.Get_attr(MPI.APPNUM), me, everyone.Split_type(MPI.COMM_TYPE_SHARED).size)

rounds = 0
while not everyone.bcast(os.path.exists(os.environ["STOP"])):
    length = (1, 3000, 200_000)[rounds % 3]
    sent = np.repeat(np.arange(size) + 100 * me + rounds, length)
    received = np.empty_like(sent)
    everyone.Alltoall(sent, received)
    assert (received == np.repeat(100 * np.arange(size) + me + rounds, length)).all()
    if me == rounds % size:
        with Path("rounds.txt").open("a") as file:
            print(rounds, file=file)
    if me == 0 and rounds % 4 == 0:
        visitor = spawn(MPI.COMM_SELF, "visitor")
        assert visitor.sendrecv(rounds, 0) == rounds + 1
        visitor.Disconnect()
    everyone.Barrier()
    rounds += 1
    if me == 0:
        print(".", end="", file=sys.stderr, flush=True)
print("sum", everyone.allreduce(me))
