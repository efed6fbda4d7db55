# The trace of a script's own check showed success

`set -x; srun ./model >log; grep -q 'NORMAL END' log || echo bad` passed `--success-text 'NORMAL END'` after a fatal error, since the shell prints the `grep` with its argument.

**The first fix was a guess:** a line that began with plus signs and one of eight commands. Another `PS4`, `set -v`, the trace of `csh` and any ninth command still passed, and a model's `++ test PASSED` failed.

**Fix.** A trace can hold the text only where a script hands it to a command, directly or through a variable or an argument, and it shows that command first. So `pilot/lead/traces.py` takes those commands from the
shell scripts that the job has read, and the text does not count after one of them on the same line. Unless a script traces with no prompt, the line must also begin with [a prompt](printed-words-taken-for-a-trace.md). A job whose scripts lack the text has nothing left out.

| Rejected | Why |
|---|---|
| Leaving out every line that begins with `+` | Models print `+++ NORMAL END +++`. |
| Counting a script's words only if they fill their line | `./model && echo "Run $i finished OK"` is ordinary. |
| Leaving out what a shell writes to descriptor 2 | `csh` traces to a copy of it, and a pipe does not say who wrote. |
| Setting a marked `PS4` | It changes the job's stderr, and scripts set their own. |

**What counts by design.** Words that a script really prints, such as `./model; echo NORMAL END` or `echo no NORMAL END found`. Nothing tells them from `./model && echo NORMAL END`, and the user chose the text.

**Limits.** Under `set -v` the body of a here-document counts if `cat` may print it too. Scripts that the job writes itself were [added later](generated-scripts-trace-passes-success-check.md).

**Tests.** `tests/pilot/test_traces.py` runs `sh`, `bash` and `tcsh` in 14 ways. `tests/pilot/test_success_after_mpi_init.py` runs jobs.
