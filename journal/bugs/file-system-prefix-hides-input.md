# file-system-prefix-hides-input

A lead of a model reviewing the fix of [open-mpi-file-read-fails-the-job](open-mpi-file-read-fails-the-job.md). Under MPICH, a read-only
`MPI_File_open` of `ufs:wind` found no file. With `ufs:/data/wind`, the first use of the shared pointer failed the job.

**Cause.** That fix opens the file through a link, and took the prefix for a part of the path. So the link dangled, or none was made.

**Fix.** `native/fabric/mpi/files.c` puts the prefix before the link's name. A name has a prefix only if no file has the whole name. The library
still judges whether it knows the prefix.

**Test.** `tests/other_mpis/test_transfers.py`, the part `forcing` of `programs/transfers.c`.
