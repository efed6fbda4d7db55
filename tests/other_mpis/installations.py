"""The MPIs that programs are built with here. scripts/setup installs them, from Debian and PyPI."""

import os
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from tests.support.scenario import files_of

PROGRAMS = Path(__file__).with_name("programs")
OPEN_MPI_5, INTEL = (Path(sys.prefix, "other-mpis", name) for name in ("openmpi5", "intel"))
OPEN_MPI_4 = Path("/usr/lib/x86_64-linux-gnu/openmpi")
OCEAN = Path(__file__).parents[2] / "examples" / "ocean" / "ocean.f90"
HDF5 = ["-I/usr/include/hdf5/openmpi", "-L/usr/lib/x86_64-linux-gnu/hdf5/openmpi", "-lhdf5"]
_ON_SHARED_CORES = ["--oversubscribe", "--bind-to", "none"]


@dataclass
class Mpi:
    compilers: dict  # by the source's suffix
    default_launcher: list
    libraries: list = field(default_factory=list)
    default_env: dict = field(default_factory=dict)
    # Tests share their cores, so they add these.
    options: list = field(default_factory=list)
    env: dict = field(default_factory=dict)

    def build(self, source, directory, *flags):
        directory.mkdir(exist_ok=True)
        command = [
            *self.compilers[Path(source).suffix.lower()],
            "-O1",
            "-w",
            PROGRAMS / source,
            *flags,
            *self.libraries,
        ]
        subprocess.run([*command, "-o", "model"], cwd=directory, check=True)

    def run(self, inputs, ranks, *command):
        """The stdout and the files of a run that Towline has no part in."""
        with tempfile.TemporaryDirectory() as scratch:
            work = shutil.copytree(inputs, Path(scratch, "work"))
            words = [*self.default_launcher, *self.options, "-n", str(ranks), *command]
            done = subprocess.run(
                words,
                cwd=work,
                env=os.environ | self.default_env | self.env,
                input="",
                stdout=subprocess.PIPE,
                text=True,
                timeout=300,
            )
            assert done.returncode == 0, done.stdout
            return done.stdout, files_of(work)


def _linked_with(prefix, *names):
    return [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", *names, "-lmpi", "-pthread"]


_INTEL_MODULES = f"-I{INTEL}/include/mpi/gfortran/11.1.0"
_DEBIAN_13 = Path(sys.prefix, "debian-13/openmpi/lib/x86_64-linux-gnu")
_OPEN_MPI_5_FORTRAN = [
    *(f"-I{_DEBIAN_13}/{below}" for below in ("fortran/gfortran-mod-15/openmpi", "openmpi/include")),
    "-Wl,--no-as-needed,--disable-new-dtags",  # they come before the source, and have no run path of their own
    *(OPEN_MPI_5 / f"lib/libmpi_{name}.so.40" for name in ("usempif08", "usempi_ignore_tkr", "mpifh")),
]
# Intel's mpi_f08 is only for its own compiler.
FORTRAN_INTERFACES = [(name, api) for name in ("openmpi4", "openmpi5", "intel") for api in (77, 90, 8)][:-1]
MPIS = {
    "openmpi4": Mpi(
        {".c": ["mpicc.openmpi"], ".cpp": ["mpicxx.openmpi"], ".f90": ["mpifort.openmpi", "-fallow-argument-mismatch"]},
        ["mpirun.openmpi", "--allow-run-as-root", "--mca", "btl", "self,vader", "--mca", "osc", "^ucx"],
        [f"-L{OPEN_MPI_4}/lib"],  # or -lmpi would be whichever MPI Debian's alternatives name
        options=_ON_SHARED_CORES,
    ),
    "openmpi5": Mpi(
        {".c": ["cc"], ".cpp": ["c++"], ".f90": ["gfortran", "-fallow-argument-mismatch", *_OPEN_MPI_5_FORTRAN]},
        [
            OPEN_MPI_5 / "bin/mpirun",
            "--allow-run-as-root",
            "--mca",
            "btl",
            "self,sm",
            "--mca",
            "pml",
            "ob1",
            "--mca",
            "osc",
            "^ucx",
        ],
        _linked_with(OPEN_MPI_5),
        options=_ON_SHARED_CORES,
    ),
    "intel": Mpi(
        {".c": ["cc"], ".cpp": ["c++"], ".f90": ["gfortran", "-fallow-argument-mismatch", _INTEL_MODULES]},
        [INTEL / "bin/mpiexec.hydra", "-bootstrap", "fork", "-hosts", "127.0.0.1"],
        _linked_with(INTEL, "-lmpicxx", "-lmpifort"),
        {"I_MPI_FABRICS": "shm", "I_MPI_ROOT": str(INTEL)},
        env={"I_MPI_PIN": "0", "I_MPI_WAIT_MODE": "0", "I_MPI_THREAD_YIELD": "2"},
    ),
}
