# When Towline's state of a communicator ends

The state must last through the program's delete callbacks, which may make collective calls, and must never reach the next communicator with
that handle. The libraries delete attributes newest first. MPICH does so only once no request uses the communicator, inside any later call.

| Option | Verdict |
|---|---|
| Clear a table of handles after `MPI_Comm_free` | Misses MPICH's late deletions, and the communicators that a library frees itself |
| Make Towline's attribute the oldest | Needs a wrapper for each way to set or copy one, and Open MPI's Fortran goes past MPI's names |
| Start a fresh state in the callback | Ranks that set attributes in different orders number their calls differently, and a tag may be used twice |
| Set the attribute again while it is being deleted | Leaks one for each communicator |
| **Ask for the attribute at each call, and list the freed communicators until their callbacks have run** | Chosen. `MPI_COMM_WORLD` skips the question. After a late deletion nothing says when the callbacks have ended, so the dying communicator gets the name `(freed)`, which its successor lacks |
