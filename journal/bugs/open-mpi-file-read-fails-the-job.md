# open-mpi-file-read-fails-the-job

Found by a model testing messages and MPI. Under Open MPI, a read-only `MPI_File_open` outside the working directory failed the job for
changing `FILE.locktest.1`.

**Cause.** Open MPI makes files for the shared pointer beside the file, at every open. MPICH does so at the first use of that pointer, and
failed the job in the same way.

**Fix.** `native/fabric/mpi/files.c` opens such a file through a link in the scratch directory, so those files are made there.

**Not taken.** Answering `EROFS` for those names: `MPI_File_read_ordered` would then return an error, which for files is not fatal by
default, and read nothing.

**Test.** `tests/other_mpis/test_transfers.py`, the part `forcing` of `programs/transfers.c`.
