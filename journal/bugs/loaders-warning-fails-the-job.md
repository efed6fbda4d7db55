# A tool in a batch script makes the loader print a warning, and the sound job fails with a false cause

**Fixed.** `test_what_the_loader_and_the_c_library_print_reaches_a_file_of_the_jobs` in `tests/files/test_unobserved.py` shows it.

Kind: broken promise
Rank: 2
Area: Files
Promise: `docs/batch-scripts.md`, "Submit a script for Slurm or PBS as it is"; `docs/unchanged.md`, dynamically linked programs run
Trigger: A dynamically linked program's stderr is one of the job's files, as the script's own output file is. The loader prints "no version information available", which is usual with conda's libraries, or "object ... from LD_PRELOAD cannot be preloaded: ignored", and the program runs well. The same happens for "error while loading shared libraries" in `./tool || fallback`, and for glibc's own last words, such as "free(): double free detected".
Expected: The line in the log, and the script goes on, as under Slurm.
Got: The job fails with "slurm-1.out was changed without going through the C library ... a statically linked or Go program, a cleared LD_PRELOAD, and raw system calls". There is none of those, and the line that would explain it is never shown.
Cause: The loader, and glibc's `__libc_message`, write with an inline `writev` that `native/files/` does not patch, and the file's unlogged change then fails the job (`src/towline/pilot/files/errors.py`). The relay of `native/launcher/relay.c` serves only static programs.
Repeats: 2 of 2
Control: Passes with `./prepare 2>&1 | cat`.
Made by: no fix
Found by: a model testing what unchanged programs see

The kernel hands such a write to the proxy, which now sees from its address that it is the loader's or the C library's (`pilot/files/tracing/glibc_messages.py`). The proxy takes the locks and the token as the shim would, lets the write go on, waits until the file has grown by its length, and logs it as it does the write of a killed process.

| Option that lost | Why |
|---|---|
| The relay, for every program | A pipe and a process for each `exec`, and only for the script's own log. |
| The proxy writes the text itself | It cannot move the offset of the process's descriptor without the right to trace it. |
| Patch the calls | The loader prints before the shim is there. |

Such a line costs a millisecond or two, in which no name changes on that node. The job still fails loudly if the line would [overwrite a file's content](abort-message-over-output-fails-the-job.md), and before Linux 5.8, where the proxy does not hear of it.
