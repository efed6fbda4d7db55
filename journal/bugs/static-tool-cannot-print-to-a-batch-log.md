# static-tool-cannot-print-to-a-batch-log

Open. A static or Go tool in a batch script fails the job as soon as it prints, since its standard output is `slurm-N.out`, one of the job's files. The error names the file and the cause. `tool 2>&1 | cat` works.

**Why it is open.** A write needs the file's lock, the token for an append, the bytes that a cut still needs set aside, and a record in the log. Only the library does that, and the kernel does not say when a call that the proxy has
let go on has ended. The proxy could make the write itself, on a copy of the descriptor, but that is the library's write path a second time. A pipe in the descriptor's place would need a process to drain it, in order with the script's
own lines.

**Test.** `tests/known_issues/test_files.py`.
