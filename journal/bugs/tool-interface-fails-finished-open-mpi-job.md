# An Open MPI job that left the tool interface open failed at its end

**Found by** a model testing the clients.

**How it showed.** The job failed with "exited without calling MPI_Finalize", though every rank had called it.

**Cause.** A rank counts as finalized once its endpoints are closed. While the tool interface is open, Open MPI does not close them in `MPI_Finalize`.

**Fix.** When `MPI_Finalize` returns, the provider closes those that are still open. A later close by the library does nothing.

**Test.** `tests/other_mpis/test_tool_interface.py`.
