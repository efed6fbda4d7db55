# A program blocks its signals in assembly, and runs on TCP but dies of SIGSYS at a site with a provider

Found by the tester of the journal's leads. An inline `rt_sigprocmask` that blocks all signals, between MPI calls, with two nodes on
`tcp;ofi_rxm`. It fails with "rank 0 was killed by signal 31 (Bad system call)", as the program's own fault.

**Cause.** The provider's system calls need SIGSYS, and the mask was looked at only after calls of the C library that change it.

**Fix.** When the proxy admits code with its own `rt_sigprocmask`, it says so in the node's page, and the mask is then looked at before each
entry into the provider. Checkpoints keep that fact with the other admitted calls. Jobs with `--raw-calls allow`, whose code is not read,
always look. Staying on TCP was rejected, since a library may be loaded after the port has opened. Processes begun under 1d6c495b keep their
old library, and the fault.

**Test.** `tests/network/test_in_the_lab.py`, `test_a_program_may_block_its_signals_in_assembly`.

**Cost.** One system call for each call of the port, in such jobs only. It has not been timed.
