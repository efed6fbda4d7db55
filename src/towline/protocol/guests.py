"""Guests: the processes that MPI_Comm_spawn starts. Mirrored in native/fabric/fabric.h.

A guest lives and moves with a rank, its home, and its number names that rank. So everything that is kept by rank
(streams of messages, images, output) holds guests too, and nobody has to be told where one is.
"""

FIRST_GUEST = 1 << 30
GUESTS_PER_RANK = 1 << 13  # over the job's life, since no number is used twice


def is_guest(process: int) -> bool:
    return process >= FIRST_GUEST


def home_of(process: int) -> int:
    """A rank is its own home."""
    return (process - FIRST_GUEST) // GUESTS_PER_RANK if process >= FIRST_GUEST else process


def guests_of(rank: int) -> range:
    first = FIRST_GUEST + rank * GUESTS_PER_RANK
    return range(first, first + GUESTS_PER_RANK)


def name_of(process: int) -> str:
    home = home_of(process)
    return f"spawned process {process % GUESTS_PER_RANK} of rank {home}" if is_guest(process) else f"rank {home}"
