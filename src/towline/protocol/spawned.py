"""The ids of the processes that MPI_Comm_spawn starts. Mirrored in native/fabric/fabric.h.

A spawned process lives and moves with its root rank, the rank that it descends from, and its id names that rank. So
all that is kept by rank (streams of messages, images, output) covers it too, and nobody has to be told where it is.
"""

FIRST_SPAWNED_ID = 1 << 30
SPAWNS_PER_RANK = 1 << 13  # over the job's life, since no number is used twice


def is_spawned(process: int) -> bool:
    return process >= FIRST_SPAWNED_ID


def root_rank_of(process: int) -> int:
    """A rank is its own root rank."""
    return (process - FIRST_SPAWNED_ID) // SPAWNS_PER_RANK if process >= FIRST_SPAWNED_ID else process


def spawned_ids_of(rank: int) -> range:
    first = FIRST_SPAWNED_ID + rank * SPAWNS_PER_RANK
    return range(first, first + SPAWNS_PER_RANK)


def name_of(process: int) -> str:
    root_rank = root_rank_of(process)
    return (
        f"spawned process {process % SPAWNS_PER_RANK} of rank {root_rank}"
        if is_spawned(process)
        else f"rank {root_rank}"
    )
