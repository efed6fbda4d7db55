# MPICH's own test suite

A model ran the C tests of MPICH 5.0.1's `test/mpi`, built against the 5.0.2 wheel: each line of a test list with at most 12 ranks and no large
memory. They ran with real ranks on two sites of the tests' mesh. `spawn` and `errors/spawn` ran under `towline run`, and `session`, `errhan`, `group` and
`threads` on one node. Only a run that failed was repeated under the wheel's `mpiexec`. No run was cut or moved. The generated lists of datatype
tests, Fortran, `rma`, `io` and `datatype` were not run. Neither were `irecv_any` and three lines of `session`, which need flags of their own to build.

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
