# MPICH's own test suite

A model ran the C tests of MPICH 5.0.1's `test/mpi`, built against the 5.0.2 wheel: each line of a test list with at most 12 ranks and no large
memory. They ran with real ranks on two sites of the tests' mesh. `spawn` and `errors/spawn` ran under `towline run`, and `session`, `errhan`, `group` and
`threads` on one node. Only a run that failed was repeated under the wheel's `mpiexec`. `irecv_any` and three lines of `session` need flags of their own to build,
and were not run. [Transfers](mpich-test-suite-transfers.md) had a run of their own, and Fortran, other libraries and moves are [below](#the-rest).

| Folder | Runs | Failed under both |
|---|---|---|
| `coll` | 195 | `nonblocking3` on 10 ranks ran out of time on a loaded machine |
| `comm`, `attr`, `group` | 45, 23, 5 | |
| `pt2pt` | 85 | Four that cancel sends, which the suite expects to fail |
| `init`, `errhan` | 8, 9 | Four that are meant to fail or exit badly |
| `topo` | 18 | `cartsuball`, which expects 5.0.1's `MPI_Cart_sub` |
| `spawn`, `errors/spawn` | 38 | |
| `session`; `threads/comm`, `coll` and `init` | 5; 17 | |
| `errors/coll` | 22 | `reduceop` and `scatterlength`, each in both forms |
| `errors/comm`, `pt2pt`, `attr`, `topo` | 21, 12, 1, 1 | Three that abort one communicator |

These failed only under Towline. All pass now.

| Test | Cause |
|---|---|
| `noalias`, `noalias2`, `noalias3`, `bcastlength`, `gatherlength`, `alltoalllength` | [erroneous-collectives-hang](bugs/erroneous-collectives-hang.md) |
| `connect_timeout` | Towline overrode the setting: [connect-to-idle-port-never-ends](bugs/connect-to-idle-port-never-ends.md) |
| `unmatched` | The first fix of [unreceived messages](bugs/unreceived-message-fails-finalize.md) dropped them for MPICH 5's own programs too |
| `scatter2`, `nonblocking` | A slip in the fix of differing sizes, for a scatter in place |
| `ctxalloc`, `ctxsplit`, `manysplit`, `too_many_comms`, `sendflood`, `nonblocking3` | None. They make thousands of round trips, and passed on one node or with more time |

## The rest

A model then built the suite of 4.0.2 with Debian's MPICH 4.0.2, Open MPI 4.1.4 and Intel MPI 2021.19, and the folders of 5.0.1 that were left with the wheel.
Each line ran under `towline run` on one machine, and under its library's own launcher if it failed. Lines with over 12 ranks or much memory were left
out. So were 39 that did not build with Debian's libraries, mostly with Open MPI, and 5 with Intel's. The second and fourth rows also leave out lines that set a
variable or name a generated type, and the fourth those that are meant to fail. `ft` and `perf` were not run.

| Built with | Folders | Runs | Failed under both | Failed under Towline alone |
|---|---|---|---|---|
| MPICH 4.0.2 | `f77`, `f90`, `f08`, `cxx`, `errors` | 537 | 5 | 14 |
| MPICH 4.0.2 | `attr`, `coll`, `comm`, `datatype`, `errhan`, `group`, `info`, `init`, `io`, `mpi_t`, `part`, `pt2pt`, `rma`, `session`, `spawn`, `topo` | 726 | 9 | 2 |
| Open MPI 4.1.4 | `f77`, `f90`, `f08`, and their `errors` | 328 | 19 | 6 |
| Intel MPI | `f77`, `errors`, `attr`, `comm`, `datatype`, `errhan`, `group`, `info`, `init`, `pt2pt`, `topo` | 404 | 4 | 5 |
| MPICH 5.0.2 | `info`, `mpi_t`, `impls`, `ckpoint`, `threads/{mpi_t,spawn}`, `errors/{basic,datatype,group,io,rma}` | 89 | 2 | 7 |

Intel MPI ran after the fixes. The tests that a fix concerns were run again, and pass.

| Test | Outcome |
|---|---|
| `uerrhandf`, `uerrhandf90` | A wrong answer, now fixed: [handled-error-returns-success](bugs/handled-error-returns-success.md) |
| Seven C++ tests of error handlers | Fixed: [cxx-error-handler-ends-the-job](bugs/cxx-error-handler-ends-the-job.md) |
| `baseenv` in four interfaces, `version` | Fixed: [mpi-version-differs-from-header](bugs/mpi-version-differs-from-header.md) |
| `cmsplit_type` | Fixed: [neighbourhood-split-gives-null](bugs/neighbourhood-split-gives-null.md) |
| `comm_info_hint`, six lines | Fixed: [split-by-hardware-drops-hints](bugs/split-by-hardware-drops-hints.md) |
| `namepub` and `connacc` in three interfaces, with Open MPI | Open: [open-mpi-cannot-connect](bugs/open-mpi-cannot-connect.md) |
| Four `noalias` tests, with Intel MPI | Open: [intel-aliased-collective-is-accepted](bugs/intel-aliased-collective-is-accepted.md) |
| `file_errhdl`, with three libraries | It writes `/tmp/datafile`, which ends any job with the cause, as promised. It passes with `--env TOWLINE_WRITABLE=/tmp`. |

## Through moves

Each program was cut up to six times at random moments, and restored each time on a new random layout of the tests' mesh, at up to three sites. The programs
are short, so some cuts fell in `MPI_Init` or `MPI_Finalize`.

| Built with | Sample | Runs | Moves | Passed |
|---|---|---|---|---|
| MPICH 4.0.2 | `f77/{coll,pt2pt,rma,comm,topo}`, `f08/{coll,pt2pt,rma,subarray}` | 99 | 565 | 99 |
| MPICH 5.0.2 | Random lines of `coll`, `comm`, `pt2pt`, `rma`, `topo`, `attr`, `part`, `session`, `threads/{pt2pt,rma,coll}` | 189 | 1,051 | 187 |

The other two ran out of time on a loaded machine. `sendrecv1` had printed its success. `lock_contention_dt` makes tens of thousands of round trips between
sites, and was still making them after 60 s with no cut. It passed at one site, and through six moves with a quarter of its cases.
