# A dynamically linked Go tool crashed at its first signal, and took the loader for its own executable

**Fixed.** Found by a model that tried Go tools while it mended the paths that static tools see. Release 1d6c495b crashes too. Importing `os/user` or `net` is enough to link a Go program dynamically.

**How it showed.** The tool started a command, and died of `SIGCHLD` with "non-Go code set up signal handler without SA_ONSTACK flag". At a site that ran the job's own glibc, `os.Executable` silently gave the node's copy of the loader.

**Cause.** Such a tool loads the shim, and also makes system calls by itself. It asked the kernel for the thread's alternate signal stack, was given the shim's parking stack, and adopted that. The shim knew of no stack of the program's, so it moved the handler to the interrupted one (`native/image/stacks.c`). `/proc/self/exe` was mended only in the C library's `readlink`.

**Fix.** The tracer answers that the thread has no such stack, so Go sets up its own, as it does without Towline. It shows the program where the kernel names a brought loader.

**Cost.** Such a tool is parked on Go's signal stack of 32 KiB, in place of the shim's 128 KiB. One was taken through two checkpoints and a restore.

**Test.** `test_a_dynamically_linked_go_program_bears_a_signal_and_knows_its_own_path` in `tests/end_to_end/test_left_behind.py`.
