"""Which MPI a job uses. MPICH and its relatives run on Towline's MPICH. Open MPI goes with the job."""

import enum
import fnmatch
import functools
import mmap
import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from towline.host.elf import Loaded
from towline.programs import parts
from towline.programs.elf import OPEN_MPI_LIBRARY, Binary, LibraryPath, find_library
from towline.programs.parts import Part
from towline.protocol.base import Refusal
from towline.protocol.jobs import BuiltWith, Mpi
from towline.protocol.software import OPEN_MPI_COMPONENTS
from towline.shell.shell_text import COMMAND_START

# The components of Open MPI that a rank may load. The rest are for launchers, or for other networks.
_COMPONENT = re.compile(
    r"mca_(pml_cm|mtl_ofi|btl_(self|ofi)|bml_r2|osc_(pt2pt|rdma|sm)|coll_(basic|inter|libnbc|self|tuned)|topo_basic"
    r"|io_\w+|fs_ufs|fbtl_posix|fcoll_\w+|sharedfp_lockedfile|allocator_\w+|rcache_grdma|shmem_mmap|part_persist"
    r"|reachable_weighted|pmix_(ext|pmix)\dx|ess_pmi|schizo_(flux|ompi|orte)|state_app|errmgr_default_app)\.so"
)
_COMPONENT_DIRS = ("openmpi", "openmpi/lib/openmpi3", "openmpi3")  # beside the library: upstream's, and Debian's
_VARIABLE_PART = re.compile(
    r"\$\w+|\$?\{[^{}\n]{0,80}\}|\$\([^()\n]{0,80}\)|%[sd]"
    r"""|["'] ?\+ ?[\w.\[\]()]{1,80}(?: ?\+ ?["'])?"""  # as in "./model_" + case
)
_REMEDY = (
    "Submit it with --open-mpi DIR, where DIR holds an Open MPI 4.1 or 5 that has libfabric, such as Debian's or that "
    "of `conda create -p DIR -c conda-forge openmpi=5`. The program need not be rebuilt"
)
_OF_MPI = re.compile(r"libmpi|MPI\.")
_ASKING_LIMIT_S = 30
_PRINT_VERSION = """
import ctypes, sys
version, subversion = ctypes.c_int(), ctypes.c_int()
ctypes.CDLL(sys.argv[1]).MPI_Get_version(ctypes.byref(version), ctypes.byref(subversion))
print(f"version {version.value}.{subversion.value}", flush=True)
text = ctypes.create_string_buffer(1 << 16)
ctypes.CDLL(sys.argv[1]).MPI_Get_library_version(text, ctypes.byref(version))
sys.stdout.buffer.write(text.value)
"""


class Evidence(enum.IntEnum):
    """Why a binary counts in choosing the job's MPI. The binary with the strongest evidence decides."""

    AMONG_INPUTS = 1
    PYTHON = 2  # its installation has an mpi4py
    SPELT_OUT = 3  # among the inputs, and code that does not mention mpi4py may build its name
    NAMED = 4
    RUN = 5


@dataclass(frozen=True)
class Use:
    mpi: Mpi
    binary: Binary
    evidence: Evidence


class MpiChoice:
    def __init__(self) -> None:
        self._uses: list[Use] = []

    def note(self, binary: Binary, evidence: Evidence) -> None:
        if binary.uses_mpi:
            self._uses.append(Use(_kind_of(binary), binary, evidence))

    def decide(self) -> Use | None:
        run = {use.mpi.startswith("openmpi"): use for use in self._uses if use.evidence is Evidence.RUN}
        libraries = {os.path.realpath(_library_of(u.binary)) for u in self._uses if u.evidence is Evidence.RUN}
        if len(run) > 1 or (True in run and len(libraries) > 1):
            names = " and ".join(sorted({use.binary.own.path for use in self._uses if use.evidence is Evidence.RUN}))
            raise Refusal(
                f"{names} use different MPI libraries, which cannot share a job. Build them with the same one"
            )
        best = max(self._uses, key=lambda use: (use.evidence, use.mpi == "intel", use.mpi == "mpich"), default=None)
        intel = next((use for use in self._uses if use.mpi == "intel"), None)
        return intel if intel and best and best.mpi == "mpich" else best

    def makes_shared_windows(self) -> bool:
        """Whether a program that the job runs may do so. MPI's own libraries and bindings name every call."""
        binaries = [use.binary for use in self._uses if use.evidence >= Evidence.SPELT_OUT]
        files = (each for binary in binaries for each in (binary.own, *binary.libraries.values()))
        return any(
            each.linkage.makes_shared_windows and not _OF_MPI.match(os.path.basename(each.path)) for each in files
        )

    def _own_mpich(self, library_path: LibraryPath) -> Loaded | None:
        """The library of MPICH's ABI that the deciding binary would load on this machine."""
        if not (use := self.decide()):
            return None
        users = [use.binary.own, *use.binary.libraries.values()]
        wanted = ((name, user) for user in users for name in user.linkage.needed if name in use.binary.mpi_names)
        return next(filter(None, (find_library(*each, library_path) for each in wanted)), None)

    def standard_version(self, library_path: LibraryPath) -> str:
        """What MPI_Get_version gives at home, as in "4.0". Empty if that is not known, or is as under Towline."""
        found = re.search(rb"(?m)^version ([1-9]\.\d)$", self._stated_versions(library_path))
        return found[1].decode() if found else ""

    def neighbour_order(self, library_path: LibraryPath) -> str:
        """In which order a neighbourhood all-to-all posts its receives at home. Empty as for `standard_version`.

        With "plain_backward", the `v` and `w` forms go forward.
        """
        if self.built_with(library_path) == "intel":
            return "forward"
        if not (found := re.search(rb"(?m)^MPICH Version:\s+(\d+)\.(\d+)", self._stated_versions(library_path))):
            return ""
        release = int(found[1]), int(found[2])
        return "forward" if release < (3, 4) else "plain_backward" if release < (4, 1) else "backward"

    def _stated_versions(self, library_path: LibraryPath) -> bytes:
        library = self._own_mpich(library_path)
        is_other = self.built_with(library_path) != "same"
        return _ask_version(library.path, library_path.directories) if library and is_other else b""

    def built_with(self, library_path: LibraryPath) -> BuiltWith:
        if not (library := self._own_mpich(library_path)):
            return ""
        if _holds(library.path, rb"Intel\(R\) MPI Library"):
            return "intel"
        is_current = _holds(library.path, rb"MPI_Abi_get_version") and not _holds(library.path, rb"\x005\.0\.[01]\0")
        return "same" if is_current else "earlier"


def spelt_out_in(texts: Iterable[str]) -> Callable[[Path], bool]:
    """Tells whether this code may mean a file, as `./model_$CASE` or `f"./lib{name}.so"` does."""
    patterns = set[str]()
    for text in texts:
        if "mpi4py" in text:
            return lambda _: False
        code = _VARIABLE_PART.sub("*", text).replace('"', "")
        patterns.update(name for name in re.findall(r"[\w.*+-]+(?![\w.*+/-])", code) if name.strip("*"))
        if re.search(rf"{COMMAND_START}\./\*+(?![\w.*+/-])", code, re.MULTILINE):  # a command such as ./$EXE
            patterns.add("*")
    return lambda path: any(fnmatch.fnmatchcase(path.name, each) for each in patterns)


def has_mpi_inside(path: Path) -> bool:
    """For a static program. Every MPI names this call in its messages, so stripping does not hide it."""
    return _holds(str(path), rb"MPI_Init")


def refuse_other_mpichs(binary: Binary) -> None:
    """Towline's MPICH stands in only for a shared library with MPICH's own ABI."""
    path = binary.own.path
    if any(name.startswith("libmpi_abi.so") for name in binary.libraries):
        raise Refusal(f"{path} is built for MPI 5's standard ABI (libmpi_abi). Build it with mpicc, not mpicc_abi")
    if not binary.uses_mpi and _holds(path, rb"MPIR_Init_thread"):
        raise Refusal(
            f"{path} has an MPICH linked in statically, so Towline cannot supply its own. Link it with libmpi.so or "
            "libmpich.so, not with the archive"
        )


def _library_of(binary: Binary) -> str:
    return binary.libraries[OPEN_MPI_LIBRARY].path if OPEN_MPI_LIBRARY in binary.libraries else "/"


def _kind_of(binary: Binary) -> Mpi:
    if OPEN_MPI_LIBRARY in binary.libraries:
        return "openmpi4" if "libopen-rte.so.40" in binary.libraries else "openmpi5"
    fortran = binary.libraries.get("libmpifort.so.12")
    return "intel" if fortran and _holds(fortran.path, rb"\0impi_malloc\0|I_MPI_") else "mpich"


@functools.lru_cache(maxsize=64)
def _ask_version(library: str, directories: tuple[str, ...]) -> bytes:
    """The standard allows those calls before MPI_Init."""
    command = [sys.executable, "-I", "-S", "-c", _PRINT_VERSION, library]
    env = os.environ | {"LD_LIBRARY_PATH": ":".join(filter(None, (*directories, os.environ.get("LD_LIBRARY_PATH"))))}
    try:
        return subprocess.run(command, env=env, input=b"", capture_output=True, timeout=_ASKING_LIMIT_S).stdout
    except (OSError, subprocess.TimeoutExpired):
        return b""


@functools.lru_cache(maxsize=64)
def _holds(path: str, pattern: bytes) -> bool:
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        return bool(re.search(pattern, data))


def open_mpi_parts(binary: Binary) -> list[Part]:
    """The files that the binary's Open MPI needs to start. Raises Refusal if that Open MPI cannot use the fabric."""
    library = Path(_library_of(binary)).resolve()
    found = _open_mpi_parts(library)
    if f"{OPEN_MPI_COMPONENTS}/mca_mtl_ofi.so" not in found[0].links and not _holds(str(library), b"mca_mtl_ofi_comp"):
        raise Refusal(f"{binary.own.path} uses {library}, an Open MPI that was built without libfabric. {_REMEDY}")
    if not _holds(str(library), b"ompi_comm_split_with_info"):  # came with 4.1. A rank's C knows no older one's insides
        raise Refusal(f"{binary.own.path} uses {library}, an Open MPI before version 4.1. {_REMEDY}")
    return found


@functools.cache
def _open_mpi_parts(library: Path) -> list[Part]:
    """The parts for a directory that holds only the components that the job may use, and Open MPI's help texts."""
    files = [file for name in _COMPONENT_DIRS for file in sorted((library.parent / name).glob("mca_*.so"))]
    components = {file.name: parts.one_file(str(file)) for file in files if _COMPONENT.fullmatch(file.name)}
    links = {f"{OPEN_MPI_COMPONENTS}/{name}": part.path for name, part in components.items()}
    texts = [path for prefix in library.parents[1:3] if (path := prefix / "share" / "openmpi").is_dir()][:1]
    brought = list(filter(None, (parts.directory(str(path), float("inf")) for path in texts)))
    links |= {f"{OPEN_MPI_COMPONENTS}/texts": part.path for part in brought}
    chosen = Part(OPEN_MPI_COMPONENTS, links=links, whole=[OPEN_MPI_COMPONENTS], listable=[OPEN_MPI_COMPONENTS])
    return [chosen, *components.values(), *brought]
