# System calls that go round the C library

**Problem.** Towline gives a job its own process ids, user ids and paths by patching the C library. A `syscall` instruction in the program itself goes round that. Four known
issues came from it, each a wrong answer in silence: an inline `getpid`, an inline `openat` at one of the loader's offsets, any inline look on a kernel before 5.8, and a static tool on
a node that forbids `ptrace`. Each attempt to make such calls right had broken ordinary programs, as their files in `bugs/` tell.

**Decision.** Find the calls by decoding, and refuse the binary or keep it off the node (`host/inline_calls.py`, `host/raw_calls.py`, `pilot/files/tracing/raw_calls.py`). The node checks every program and library
as it is loaded, since a job may unpack or compile one. The client checks the job's own builds too, so that most refusals come before the wait in a queue. A checkpoint lists
the calls on files that were admitted, so a restore decodes nothing.

## Finding the calls

Each row was run on the ELF files of a Debian 12 machine with this project's dependencies, on one core.

| Method | Files, size | Time | Libraries and dynamic programs with a call of unknown number |
|---|---|---|---|
| Search for the two bytes (the earlier attempt) | 146 large programs | | 140 had the bytes |
| Decode everything (the review's prototype) | 2,369, 982 MiB | 29 s | `libgomp` and `libcrypto` among 16, so it needed a list of exempt names |
| Decode from 15 starts before each pair of bytes, and then only its function | 2,491, 1.9 GiB | 37 s, of which 31 s in two builds of LLVM | 8 |
| Also skip sections of constants, stop at a byte that is no instruction, and take a register's values from other paths | 3,347, 2.8 GiB | 7.7 s | 0 |
| Also leave static and Go programs to the tracer, and follow a number back through callers | 3,380, 2.8 GiB | 3.7 s | 0 |

Any 15 bytes in a row hold the start of an instruction. So if no decoding from 15 neighbouring starts arrives at the two bytes, they are certainly no call, and that settles nearly all of them
in about 35 instructions. LLVM was slow because it is linked with its constants in the segment of code. With no unknown number left among ordinary files, an unknown number can be refused, and no
library needs to be exempt by name, apart from glibc.

Two of the 3,380 are refused: valgrind's launcher and gprofng's collector. None is among 105 more, from Intel's Fortran and OpenMP runtimes, TBB, pandas, PyArrow, Numba and Polars.

**A wrong guess.** `uname` was at first among the refused calls, since a rank's host name is Towline's too. That turned Polars away, whose Rust code has it inline. Under `mpiexec` a
host name also depends on placement, so it was taken out. Inline clocks are left alone for the same reason, and so are [user ids](bugs/rust-tool-is-refused-for-its-user-id.md).

Numbers were at first followed in the order of a function's bytes, which [missed calls](bugs/inline-call-on-another-path-is-missed.md). They now follow its branches.

## What it costs

Importing the decoder takes 40 ms, and is done only when a binary has the two bytes in its code. Decoding takes about 1.3 ms a MiB, once for each file on each node. Node.js, which has code
without unwind records, takes 1.1 s.

## Limits

- Code that is made at run time, or that follows bytes which are no instruction within one function, is not seen.
- A test's witness that wants the kernel's own id must pass Towline's mark, as `tests/promises/programs/chatter.h` does, or `--raw-calls allow`.
- `ldconfig` is static and is exempt by name, since Python runs it to find a library.

| Option that lost, by reasoning | Why |
|---|---|
| Refuse every inline call on a file, on any kernel | Rust programs often have them, and they are followed rightly from Linux 5.8. |
| Check only at submission | It misses what a job unpacks, builds or names at run time. |
| Let the scheduler know each node's kernel | A site that refuses is already avoided afterwards, as for a missing file. That costs one launch. |
