# A forked worker's memory read as zeros after a move on the fast network

**Found by** a model testing what runs inside the ranks. Seven pages in each worker were lost, and the job completed.

**Cause.** A process lists the ranges that its image may leave out, and the proxy believed the list. A child inherits it, but not the mapping of the network's file,
which carries a lock. The kernel gave that hole to the child's next small mappings.

**Fix.** The proxy leaves a listed region out only if it is a shared mapping of one of the proxy's own files, or if the process has the network's file and so owns the
provider. That reaches jobs of earlier releases, which keep their C. A child also forgets the carrier, at the fork or else at its first restore. So it can no longer take
itself for the owner if a move gives it the id that its parent once had.

| Option | Why not |
|---|---|
| Only the fork handler | It misses restored jobs of earlier releases. |
| Knowing a provider's memory by its two kinds of advice | A program may give its own secrets the same advice. |

A range that a restore has filled with private zeros is now saved like other memory. It has no pages, so the image does not grow.

The test found a second bug, on any network. The child of a raw `fork` ran no handler, so after a move it joined the node as if it were the rank, and
the job died with "cannot make a socket in the run directory". A restored process now joins only if it has the id with which it first did. Forgetting at the cut was tried
first and dropped, since a child that shares its parent's memory would make the parent forget.

**Test.** `tests/network/test_carrier.py::test_a_program_may_change_its_process_under_the_provider[workers]`.
