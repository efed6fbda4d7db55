# An unpacked log passed the success check where no `MPI_Init` followed, and a true success before one failed

Found by a model that tested the fix of [undated-old-log-passes-success-check](undated-old-log-passes-success-check.md) through `towline run`.

**How it showed.** `tar xzf old.tgz` completed in a rank with no MPI, in a batch script, and after the MPI program. The dates had caught that. So did `tar x; echo FATAL >> log` and `zcat old.gz > log`.
The other way round, `./serial_model > log; ./mpi_tool` failed, though it had passed at `eda2cb8`.

**Cause.** `zcat old.gz > log; ./model` and `./serial_model > log; ./tool` are the same in time. They differ only in where the words came from, and the check did not look inside archives.

**Fix.** It opens the archives and compressed files that the job has read (`pilot/lead/archives.py`, `copies.py`).

| The words are | They do not count if |
|---|---|
| Written by `before` | Always |
| Written or printed before `MPI_Init` | A file that the job had read has that line, plain or packed; an archive could not be opened; or an MPI program that it ran has the words in its code |
| In a file of the size of a member that holds them | Its date was set back to no later than the archive's. For an archive that was not opened the date is enough. |
| In a copy of a member, at the start of a longer file | The file has the member's name, and the job has not emptied it |
| In a copy of what a compressed file holds | No rank has called `MPI_Init`, and the job has not emptied a file of its own making |

| Rejected | Why |
|---|---|
| The dates again | They miss an archive under ten minutes old and a log that is appended to, and fail a true log after `touch -r`. |
| Equal bytes alone, for a member | Test cases come as archives with a reference log, which a true run equals. |
| Opening every archive | Forcing data would be unpacked again at each job's end. The limit is 64 MiB packed in all, and 256 MiB unpacked for each. |
| A new period at each step of a batch script | A later tool would make the model's line early, and the last leg's log has the same line. |

**What still passes,** as `grep` after `mpiexec` would. Where no `MPI_Init` follows: an old log that is printed, edited, or copied out of an archive with neither its name nor its date; and one from an archive that was not
opened, if it is appended to or has no date. Before `MPI_Init`: words that the script itself makes up, if the MPI program does not have them in its code.
[A later fix](old-words-pass-success-check.md) has replaced this table by two rules.

**What fails though it is true.** With no MPI, a log that is byte for byte what a compressed file holds which the job had read earlier. A plain file has the same rule.

**Test.** `tests/pilot/test_success_after_mpi_init.py`.
