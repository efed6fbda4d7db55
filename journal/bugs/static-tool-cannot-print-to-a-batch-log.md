# static-tool-cannot-print-to-a-batch-log

A listed issue of `1d6c495b`. A static or Go tool in a batch script failed the job as soon as it printed, since its standard output was `slurm-N.out`,
one of the job's files.

**Cause.** A write needs the file's lock, the token for an append, and a record in the log. Only the file library does that, and such a tool does not
load it.

**Fix.** The script's starter names its output files in a variable. If a process executes such a tool while stdout or stderr appends to one of them,
`native/launcher/relay.c` runs in its place. It starts the tool with a pipe, copies through the library, passes signals on, and ends with the tool's
status once all is written. So the script's next line comes after the tool's last.

**Not taken.** The proxy could have a write made for the tool while the kernel holds the call. But a signal makes the kernel repeat a held call, and
Go's runtime sends many, so lines could come twice. A copier beside the tool would keep its process id, and lose the order of the lines.

**Cost.** One more process for each such tool, and `$!` is the relay's id. If the tool leads its group, a signal to that group reaches it twice. `tool >file` and `env
-i tool` still fail the job, with the cause.

**Later.** A model testing this fix found that every signal to the group came twice, and that SIGXCPU killed a tool with a handler. The relay now leaves
the tool's group, and passes on every signal that does not concern itself.

**Test.** `tests/end_to_end/test_script_ends.py`, and `tests/pilot/test_step_ends.py` through moves.
