"""What makes a program load the wheel's MPICH, and makes that MPICH use the fabric. The same in every incarnation."""

import itertools
from collections.abc import Sequence

from towline.host.mpich import library_dirs
from towline.host.native import NATIVE_DIR
from towline.pilot.contracts import RankSetup
from towline.protocol.cells import Seat
from towline.protocol.levels import Since

SETTINGS = {
    "PMI_FD": "2000000001",  # no real descriptor: native/fabric/mpich/pmi.c answers
    "MPIR_CVAR_PMI_VERSION": "1",
    "MPIR_CVAR_CH4_NETMOD": "ofi",
    # Each rank is a node to MPICH. Its collectives then add in an order that no placement can change.
    "MPIR_CVAR_NOLOCAL": "1",
    "MPIR_CVAR_CH4_NUM_VCIS": "1",
    "MPIR_CVAR_CH4_RESERVE_VCIS": "0",
    # An injected send is complete before the fabric sees it, so credits could not hold back a flood of them.
    "MPIR_CVAR_CH4_OFI_ENABLE_INJECT": "0",
    # A user's own values would bring back protocols of MPICH 5.0 that lose one-sided data or cancelled messages.
    "MPIR_CVAR_CH4_OFI_ENABLE_RMA": "-1",
    "MPIR_CVAR_CH4_OFI_AM_LONG_FORCE_PIPELINE": "0",
    "MPIR_CVAR_CH4_OFI_EAGER_THRESHOLD": "-1",
    # Types with holes go through MPICH's handlers, whose requests end with their data: native/fabric/mpich/windows.c.
    "MPIR_CVAR_CH4_IOV_DENSITY_MIN": str(2**31 - 1),
    # With the first, a wait in a one-sided call also advances the collectives that do not block. The second keeps it
    # from ever throttling.
    "MPIR_CVAR_CH4_PROGRESS_THROTTLE": "1",
    "MPIR_CVAR_CH4_PROGRESS_THROTTLE_NO_PROGRESS_COUNT": str(2**31 - 1),
    # UCX is linked in and unused. It must not take over signals or the allocator.
    "UCX_HANDLE_ERRORS": "none",
    "UCX_DEBUG_SIGNO": "0",
    "UCX_MEM_EVENTS": "no",
    "MPI4PY_MPIABI": "mpich",
    # Scripts find their place on a node by these. A rank that is in a cell gets other values.
    "MPI_LOCALRANKID": "0",
    "MPI_LOCALNRANKS": "1",
    # Near the end of its memory, a rank holds a flood of small messages back for so many seconds. If nothing has moved
    # by then, the program may need them buffered, and is better ended as out of memory than left to hang.
    "TOWLINE_FLOOD_PATIENCE": "600",
}
_FLOOD_RESERVE_BYTES = 16 << 20  # of a rank's memory, which such messages leave free. At most a tenth

# What MPICH is told of the hardware: one processor, and no devices.
TOPOLOGY_NAME = "topology.xml"
_SETS = 'os_index="0" cpuset="0x1" complete_cpuset="0x1" nodeset="0x1" complete_nodeset="0x1"'
TOPOLOGY = f"""<?xml version="1.0" encoding="UTF-8"?>
<topology version="2.0">
<object type="Machine" {_SETS} allowed_cpuset="0x1" allowed_nodeset="0x1" gp_index="1">
<object type="NUMANode" {_SETS} gp_index="2"/>
<object type="PU" {_SETS} gp_index="3"/>
</object>
</topology>
"""


def setup_for(
    counts: Sequence[int],
    rank: int,
    parent_port: str | None = None,
    memory_bytes: int | None = None,
    seat: Seat | None = None,
) -> RankSetup:
    """For one process of an MPI_COMM_WORLD that has `counts` of each executable. A spawned one has a `parent_port`."""
    program = next(index for index, end in enumerate(itertools.accumulate(counts)) if rank < end)
    env = {"PMI_RANK": str(rank), "PMI_SIZE": str(sum(counts)), "TOWLINE_APPNUM": str(program)}
    if memory_bytes:
        env["TOWLINE_FLOOD_BYTES"] = str(memory_bytes - min(_FLOOD_RESERVE_BYTES, memory_bytes // 10))
    if seat:
        env |= {"MPI_LOCALRANKID": str(seat.rank), "MPI_LOCALNRANKS": str(seat.ranks)}
        env["TOWLINE_CELL"] = f"{seat.first_slot},{seat.ranks}"  # for native/image/shim.c
    if parent_port:
        env |= {"PMI_SPAWNED": "1", "TOWLINE_PARENT_PORT": parent_port}
        env["MPIR_CVAR_CH4_COMM_CONNECT_TIMEOUT"] = "0"  # it waits for its parent through any move or fault
    return RankSetup(
        env=SETTINGS | env,
        # Once MPICH is loaded under both of its names, no RPATH can bring in another.
        preload=[NATIVE_DIR / "libtowline-fabric.so", NATIVE_DIR / "abi" / "libmpich.so.12"],
        library_dirs=list(library_dirs()),
    )


def serial_setup(level: int) -> RankSetup:
    """For the process of a serial step."""
    setup = setup_for([1], 0)
    setup.env["TOWLINE_ALONE"] = "1"
    if level >= Since.STEPS_WITHOUT_RANK:  # it may save its variables for the ranks
        for name in ("PMI_RANK", "PMI_SIZE", "TOWLINE_APPNUM"):
            del setup.env[name]
    return setup
