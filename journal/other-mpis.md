# Running Open MPI and Intel MPI binaries

Most models are built with one of these. Open MPI was refused, and Intel's Fortran was accepted and died at the start.

## Open MPI: translate, or bring its own

| Option | Outcome |
|---|---|
| A library that translates Open MPI's ABI to MPICH's | Not built. 384 C and 561 Fortran entry points, with handles inside statuses and callbacks, and HDF5 and NetCDF on top. It would have got the placement-aware collectives. |
| **Its own library over our libfabric provider** (`pml cm`, `mtl ofi`) | Chosen. About 500 lines of C. Fortran, HDF5 and LAMMPS needed nothing more. |

The price is that it needs a build with libfabric. For builds without, we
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

## Collectives under Open MPI

At first it kept its `tuned` collectives. In the test in which rank 0 is alone at its site, those send its 8 kB across over 300
times in 200 calls, and ours 200 to 220.

| Option | Outcome |
|---|---|
| A `coll` component | Not built. Its interface is Open MPI's internal structures, which differ between 4 and 5 and in debugging builds. |
| **The wrappers that MPICH has, compiled a second time** | Chosen. `native/fabric/mpi/` is shared, and each library adds a header of handles and one small file. Fortran comes free, as all three interfaces call `PMPI_`. |

- The context id is read from the tag of a probe, as for MPICH. Its position is found by probing `MPI_COMM_SELF`, whose id is 1.
- `MPI_Pack` counts in `int`. A gather on `MPI_COMM_SELF` converts between two types at any size.
- Version 5's Fortran library stores a zero at offset 0xc8 of the request of `MPI_Ialltoallv` and its three relatives, taking it
  for one of its own. We saw that in the disassembly before it corrupted anything. Those four stay with Open MPI.
- The random program that compares bits with MPICH failed twice, both times in calls that stay with Open MPI, and both times also
  under its own `mpirun`: freeing a communicator under a non-blocking collective, and, in 4.1.4, overlapping ones with counts by rank.

## What mpi4py's own tests found

Our tests covered what we had thought of. Running 39 files of mpi4py 4.1.2's suite on three ranks, and one new test of
intercommunicators, found these in code that we had called done:

| Fault | Cause | Now |
|---|---|---|
| **Wrong data, silently,** from `MPI_Send_init` and `MPI_Alltoallw` under 4.1 | Over any libfabric network it ignores the true lower bound of a type without holes. The suite showed it as a crash on `MPI_BOTTOM`; a subarray's row gave the array's first row. | `offsets.c` redescribes such data as bytes. It first did so only inside those calls, and missed `osc pt2pt`, whose long puts and gets were wrong too. |
| `MPI_Intercomm_create` failed under 5 | It has PMIx pack the group, and libpmix packs nothing before it is started. Every coupled model makes this call. | `packing.c` |
| `MPI_Fetch_and_op` with a minimum or a logical operation ended the job under 5 | It asks for atomics that it never said it needed. Adding them would have been wrong, as it passes signed numbers as unsigned. | It is told to use compare-and-swap. |
| Spawn under 4 and connect under both hung, with `MPI_ERRORS_RETURN` | Only the root got PMIx's error. | Refused in the call itself, on every rank. |
| `MPI_Cancel` of a send crashed under 4 | It reads fields that only receives set. | `cancel.c` leaves sends alone. |
| mpi4py called `MPI_Comm_create_from_group` under 4 | It tests for the symbol, and found our wrapper. | Only MPICH's library has that wrapper. |

On the final code all 39 pass under both versions, but for one test of a refused call under 5 and one crash.
That crash of 4.1, which the docs list, remains. It is inside a component, where no call can be wrapped.

## Step time, and one run at 1.79

One of the first three runs under Intel MPI took 1.79 times its launcher's step. We guessed that two ranks had shared a core. So the
benchmark's program now reports the time in its computing loop, which makes no call, and the time that it waited for a core. In 21
pairs on a quiet virtual machine at `75059ba` the median ratio was 1.01, and the extremes were:

| Towline, µs | of which computing | Own launcher | of which computing | Ratio |
|---|---|---|---|---|
| 476 | 436 | 336 | 381 (with the first fifth) | 1.42 |
| 340 | 333 | 533 | 544 | 0.64 |

No rank waited more than 3 µs a step for its core, so the guess was wrong. The computing loop itself is at times up to 1.65 times as
slow on one virtual processor, under either launcher, most likely when the host runs something on the core's other thread. The
original run kept no such figures, so it is explained by likeness only. It came again at `f05a0c0`: 1.54, with 550 µs of computing
against 335. The ocean example under Intel MPI gave 0.90, 1.27, 1.00, 1.01, 1.17 and 0.92 at `75059ba`, and 1.00, 1.23 and 1.04 at `f05a0c0`.
Its step under Intel's own launcher ranged from 204 to 313 µs in those runs.

## Intel MPI

It has MPICH's ABI for C. MPICH's Fortran library cannot replace Intel's, which alone has ifx's module symbols, so Intel's stays
and gets the 24 symbols that it misses. The prototype put these into the library that every job preloads; they include the common
blocks of `mpif.h`, so they are now loaded only for Intel's. The prototype ran ifx's three interfaces. ifx is in none of the
registries that CI uses: Intel's PyPI packages have only its run-time libraries, and `impi-devel` has `mpi_f08` only in ifx's format,
with no sources. So the tests have gfortran's two interfaces, the ocean example went from `mpi_f08` to `use mpi`, and a C program
calls the entry points of ifx's `mpi_f08` reductions.

HDF5 1.10.8, NetCDF 4.9.0 and NetCDF-Fortran 4.5.4, built from source against Intel MPI, gave their launcher's output and files
across sites and through three restarts. mpi4py 4.1.2, built likewise, gave the sum that arithmetic says. It has no reference run,
since under Intel's own library it lacks `MPI_Buffer_iflush` and does not load. A Python script that loads a library built with Intel's did not start, since only
programs among the inputs counted in choosing the MPI.

## conda-forge's MPICH

Its Fortran died of `libuct.so.0: undefined symbol`. Its library has `DT_RPATH=$ORIGIN`, so half of UCX came from there and half
from the wheel. The run path of whatever needs a library that Towline supplies is now turned off.

## Missing symbols

We considered comparing symbol tables in Python, but versions and weak symbols make that a second loader. The real one is run in
its tracing mode over links to the libraries that the job will get. The first attempt preloaded them by name, and a program's
`DT_RPATH` supplied its own MPI instead.

## Tools

gprof looked harmless, and failed the job only as it ended: glibc writes `gmon.out` with a raw `writev`. It is refused at
submission. The sanitizers that need shadow memory were at first refused without a trial, because they demand to be loaded first. That
was wrong for two of them:

| Sanitizer | Trial | Needed |
|---|---|---|
| Address | Ran, and moved with images of 38 MB for three ranks, as untouched shadow is not saved. It then reported 240 bytes of leaks. We blamed the move, but they come without one, from glibc's `argz_add_sep`, whenever the job brings its own software. | Two default options |
| Thread | Ran. A restore failed, since it blocks the addresses at which the restorer lives; then the rank trapped, since it had wrapped our parking signal's handler. | Mapping around the restorer, and installing that handler past the wrapper |
| Leak, alone | Crashes at the start, after warning that it has not found the real `sigaction`. | Still refused |
| Memory | Not tried: it needs every library to be instrumented, and ours and MPICH are not. | Still refused |
