# Two expected failures that were removed as "no bug"

`b23eba6d` removed two tests of `tests/known_issues/test_programs.py`, because Towline does there as `mpiexec` does. A model that wrote none of that change took both
programs from the commit before, and ran each once with two ranks. Each prints `right` or `wrong`.

| Launcher | `dynamic_window.c` | `spinning_target.c` |
|---|---|---|
| MPICH 4.0.2, on one node, and with `MPIR_CVAR_NOLOCAL=1` | wrong | wrong |
| MPICH 5.0.2, on one node | wrong | **right** |
| MPICH 5.0.2, with `MPIR_CVAR_NOLOCAL=1` | wrong | wrong |
| Intel MPI, with `I_MPI_FABRICS=shm` | not run | **right** |
| Intel MPI, with `I_MPI_FABRICS=ofi` over TCP | not run | wrong |
| Debian's Open MPI, on one node | wrong | right |
| Towline on one machine, built with MPICH | wrong | wrong |
| The same, with `--env MPIR_CVAR_ASYNC_PROGRESS=1` | not run | right |

**`dynamic-window-is-not-checked`: the removal is sound.** The program is erroneous, every launcher tried lets it overwrite the memory, and `docs/mpi.md` states the limit.

**`mpich-accumulate-waits-for-spinning-target`: the removal is acceptable, but "as `mpiexec` does" holds only between nodes.** Within one node, the launchers of MPICH 5 and
Intel MPI deliver the accumulate and Towline does not, so a program that has only ever run on one node can hang under Towline alone. It would also hang on two nodes under its own launcher over TCP,
and gives no wrong answer unless it gives up waiting. `docs/mpi.md` says "as between `mpiexec`'s nodes", which is true, and both of its remedies work.

An expected failure guards no behaviour, so no coverage was lost. `wait_with_sync` in `tests/fabric/programs/corners.c` tests the first remedy.
