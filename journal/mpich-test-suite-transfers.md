# MPICH's own tests of transfers

The programs of `test/mpi` in MPICH's 5.0 branch were built against the wheel's MPICH, Open MPI 4.1.4 and Open MPI 5.0.11, and run with
`towline run` on one machine. Each that failed was then run under its library's own launcher. None of the suite is in this repository:
`tests/other_mpis/test_transfers.py` has a check for each fault that it found.

Run were the lists of `rma`, `datatype`, `io`, `part`, and `threads/{pt2pt,rma,comm,coll,part}`, and the generated tests of `rma` and `pt2pt`
with `MPI_INT` and `MPI_DOUBLE_INT`. Left out were those marked as needing gigabytes or as expected to fail, and those that need calls which an
Open MPI lacks. Nothing was moved or spread over sites. The machine was busy, so a limit of 40 s says little.

| Library | Runs | Passed | Failed under both | Failed under Towline alone |
|---|---|---|---|---|
| MPICH 5.0.2 | 456 | 452 | 3 | 1 |
| Open MPI 4.1.4 | 400 | 363 | 31 | 6 |
| Open MPI 5.0.11 | 452 | 396 | 49 | 7 |

That was after the first fixes of this family. These failed under Towline alone:

| Test | Outcome |
|---|---|
| `rma/atomic_get_*_int`, four types, both Open MPIs | A wrong answer, now fixed: [open-mpi-maxloc-accumulate-is-wrong](bugs/open-mpi-maxloc-accumulate-is-wrong.md). It also mended eight generated tests under each, which fail under `mpirun`. |
| `datatype/darray_pack`, all three | Its 72 ranks were refused on 32 cores. |
| `threads/comm/dup_leak_test` under 4.1, `threads/pt2pt/mt_ssendrecv` under 5 | Out of time. With 120 s the second passed, and the first ran out under `mpirun` too. Threads that poll are slow where cores are shared. |
| `part/parrived_wait` with 33 and 17 partitions, under 5 | Wrong under `mpirun` too, in 5 of 8 further runs. That library's `MPI_Parrived` errs when the two sides' partitions differ. |

`rma` was run again after the later fixes, under all three, and nothing in it failed under Towline alone.

Those that fail under both are the libraries' own faults or limits. Under Open MPI they are more than 64 attached regions, an access across two
of them, locking `MPI_PROC_NULL`, partitioned messages, overlapping `MPI_Comm_idup` in threads, and some checks of datatypes and of MPI-IO.
