# dynamic-window-is-not-checked

**Open.** Found by the model that fixed [strided-put-writes-outside-window](strided-put-writes-outside-window.md). A faulty program's access outside
the memory that its target has attached overwrites other memory, and the job completes. Under MPICH any address passes, and under Open MPI any in
a page of an attached region. Their own launchers check no more.

**Cause.** Only the target knows what it has attached, and the library's handlers there check nothing.

**Considered, not tried.** The origin could read the target's list of regions whenever its copy lacks an address. That makes a put wait for a round
trip, and a list of thousands of regions would be read again for each new one. Checking at the target needs MPICH's private headers.
