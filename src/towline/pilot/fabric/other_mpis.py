"""What makes Open MPI, or Intel MPI's Fortran library, use the fabric. The same in every incarnation."""

from collections.abc import Mapping

from towline.host.native import NATIVE_DIR
from towline.pilot.contracts import RankSetup
from towline.pilot.fabric.environment import SETTINGS
from towline.protocol.jobs import Mpi
from towline.protocol.software import BUNDLE_PATH, COPIES, OPEN_MPI_COMPONENTS

_FOR_MPICH = NATIVE_DIR / "libtowline-fabric.so"

_PARAMETERS = {
    "mca_base_param_files": "none",  # Debian's parameter files turn off what is needed here
    "mca_base_component_path": f"{BUNDLE_PATH}/{COPIES}{OPEN_MPI_COMPONENTS}",
    "pml": "cm",
    "mtl": "ofi",
    "opal_common_ofi_provider_include": "towline",
    "mtl_ofi_provider_include": "towline",
    "btl_ofi_provider_include": "towline",
    "btl_ofi_mode": "0",  # only one-sided calls
    "btl_ofi_progress_threshold": "1000000",  # or it polls after each piece of a put, and none can share a frame
    "osc_rdma_acc_use_amo": "0",  # Open MPI would ask the provider for the unsigned minimum of signed numbers
    "coll": "basic,inter,libnbc,self,tuned",  # the others' order of additions follows the placement
    "op": "^avx",  # that component would be chosen by the first node's processor
    "memory": "^patcher",  # that component rewrites the C library's code
    "mpi_leave_pinned": "0",
    "topo": "basic",
    "sharedfp": "lockedfile",
    "fs": "ufs",
    "shmem": "mmap",  # the others probe /dev/shm and System V
}
_BY_VERSION = {
    "4": {
        "btl": "self,ofi",
        "osc": "pt2pt,rdma,sm",
        "osc_rdma_btls": "ofi",
        # Short accumulates would go word by word, which returns garbage for derived types and hangs across two words.
        "osc_rdma_network_max_amo": "0",
        "ess": "pmi",
        "pmix": "^flux,isolated,s1,s2,cray",
        "orte_create_session_dirs": "0",
        "orte_bound_at_launch": "1",
        "hwloc_base_binding_policy": "none",
    },
    "5": {"btl": "self,ofi", "osc": "rdma,sm", "accelerator": "null", "smsc": "^cma,xpmem,knem"},
}
# Libraries for other networks are linked in and unused. They must not take over signals.
_OTHERS = {"MPI4PY_MPIABI": "openmpi", "IPATH_NO_BACKTRACE": "1", "HFI_NO_BACKTRACE": "1"}
# Version 4 takes itself for a world of one unless it recognises a launcher.
_LAUNCHER = {"FLUX_JOB_ID": "1", "PMIX_NAMESPACE": "towline"}
# Open MPI refuses to start with one of these beside its `provider_include`, even if it is empty.
CLASHING_VARIABLES = tuple(f"OMPI_MCA_{part}_ofi_provider_exclude" for part in ("opal_common", "mtl", "btl"))
# Without these, MPI cannot start on the fabric.
NEEDED_VARIABLES = frozenset(
    {*SETTINGS, *_OTHERS, *_LAUNCHER, "TOWLINE_OPEN_MPI", "OPAL_PKGDATADIR"}
    | {f"OMPI_MCA_{name}" for each in (_PARAMETERS, *_BY_VERSION.values()) for name in each}
)


def adapted(setup: RankSetup, mpi: Mpi) -> RankSetup:
    """Turns the fabric's setup for MPICH into the one for `mpi`. The setups of other parts are returned unchanged."""
    if mpi == "mpich" or _FOR_MPICH not in setup.preload:
        return setup
    if mpi == "intel":
        return RankSetup(setup.env, [*setup.preload, NATIVE_DIR / "abi" / "libtowline-intel.so"], setup.library_dirs)
    version = mpi.removeprefix("openmpi")
    env = {f"OMPI_MCA_{name}": value for name, value in (_PARAMETERS | _BY_VERSION[version]).items()}
    env |= _OTHERS | (_LAUNCHER if version == "4" else {}) | {"TOWLINE_OPEN_MPI": version}
    env["OPAL_PKGDATADIR"] = f"{_PARAMETERS['mca_base_component_path']}/texts"
    env |= open_mpis_ranks(setup.env) if "PMI_RANK" in setup.env else {}
    return RankSetup(setup.env | env, [NATIVE_DIR / "libtowline-openmpi.so"])


def open_mpis_ranks(mpichs: Mapping[str, str]) -> dict[str, str]:
    """The variables by which scripts tell ranks apart under `mpirun`."""
    env = dict.fromkeys(("OMPI_COMM_WORLD_RANK", "PMIX_RANK"), mpichs["PMI_RANK"])
    env |= dict.fromkeys(("OMPI_COMM_WORLD_SIZE", "OMPI_WORLD_SIZE", "OMPI_UNIVERSE_SIZE"), mpichs["PMI_SIZE"])
    env |= dict.fromkeys(("OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_NODE_RANK"), mpichs["MPI_LOCALRANKID"])
    return env | dict.fromkeys(("OMPI_COMM_WORLD_LOCAL_SIZE", "OMPI_WORLD_LOCAL_SIZE"), mpichs["MPI_LOCALNRANKS"])
