# Running Open MPI and Intel MPI binaries

Most models are built with one of these. Open MPI was refused, and Intel's Fortran was accepted and died at the start.

## Open MPI: translate, or bring its own

| Option | Outcome |
|---|---|
| A library that translates Open MPI's ABI to MPICH's | Not built. 384 C and 561 Fortran entry points, with handles inside statuses and callbacks, and HDF5 and NetCDF on top. It would have got the placement-aware collectives. |
| **Its own library over our libfabric provider** (`pml cm`, `mtl ofi`) | Chosen. About 500 lines of C. Fortran, HDF5 and LAMMPS needed nothing more. |

The price is that its collectives do not know the placement, and that it needs a build with libfabric. For builds without, we
first meant to say "put another on `LD_LIBRARY_PATH`", but conda's and Spack's binaries have a `DT_RPATH`, which wins. Hence
`--open-mpi`. A binary built on Debian's 4.1.4, with `mpi_f08`, ran on conda-forge's 5. So did conda-forge's parallel h5py, across two sites and
through two moves.

The prototype had one library that tested a variable in each wrapper. It is now a second library from the same transport, so
MPICH's path pays nothing, and nothing passes a pointer as an `int` handle.

What each version needed:

- Start-up is answered inside the rank. Only rank 0 publishes `pml.base`, so that is invented. Version 4 must recognise a
  launcher; Flux's variable is the one with no side effects.
- Debian's parameter file turns off `mtl ofi` and `osc pt2pt`. Components are offered through a directory that holds only the
  wanted ones, since a framework with no include list loads all that it finds.
- Version 5 has no `osc pt2pt`, and two-sided `btl ofi` hung in the prototype. One-sided works, given atomics. Its flush polls only
  its own queue, so either queue advances both. Version 4 falls back on the same path under `MPI_THREAD_MULTIPLE`.
- Version 4.1.4 never acknowledges a synchronous send that `MPI_Mrecv` takes, and mpi4py's `recv` is that. We could not tell from
  outside which releases have the fault, and a second acknowledgement would complete a later send early. So the provider waits
  to see whether the library sends one.
- `op avx` would be chosen by the first node's processor, and `patcher` rewrites libc, as we do.

## Intel MPI

It has MPICH's ABI for C. MPICH's Fortran library cannot replace Intel's, which alone has ifx's module symbols, so Intel's stays
and gets the 24 symbols that it misses. The prototype put these into the library that every job preloads; they include the common
blocks of `mpif.h`, so they are now loaded only for Intel's. The prototype ran ifx's three interfaces. ifx is in none of the
registries that CI uses, so the tests have only gfortran's two, and the code for ifx's `mpi_f08` reductions has not been run since.

## conda-forge's MPICH

Its Fortran died of `libuct.so.0: undefined symbol`. Its library has `DT_RPATH=$ORIGIN`, so half of UCX came from there and half
from the wheel. The run path of whatever needs a library that Towline supplies is now turned off.

## Missing symbols

We considered comparing symbol tables in Python, but versions and weak symbols make that a second loader. The real one is run in
its tracing mode over links to the libraries that the job will get. The first attempt preloaded them by name, and a program's
`DT_RPATH` supplied its own MPI instead.

## Tools

gprof looked harmless, and failed the job only as it ended: glibc writes `gmon.out` with a raw `writev`. It is refused at
submission. The sanitizers that need shadow memory were refused without a trial: they demand to be loaded first, which Towline's
library also must be.
