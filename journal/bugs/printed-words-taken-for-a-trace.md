# Printed words were taken for a shell's trace, and a sound job failed

Found by a model that read `pilot/lead/traces.py`, and then ran the cases.

**How it showed.** `for y in "$@"; do srun --verbose ./model && echo "run for $y: NORMAL END"; done` failed with "is only in a shell's trace", though nothing was traced.
So did a model that printed `test 1: NORMAL END`, where the script had `test -z "$1"` and a namelist had the word `verbose`.

**Cause.** The words `verbose`, `zsh` or `PS4` in any short text that the job had read, or `run.sh -v`, meant that a trace might have any prompt. The name of a command anywhere before the text then made the line a trace.

**Fix.**

- A trace begins with a prompt: the usual one, zsh's, or one that fits a value of `PS4` in the job. Only `set -v` and the traces of csh have none, and these are recognised by their commands.
- Once a step's model has printed the text, no trace matters.
- The job's short inputs are fetched only if traces matter. A model that wrote the text to its own file no longer waits for that.

**Limit.** Under `set -v` or csh's traces, a script's own `echo` can still be taken for a trace. The job then fails, and says so.

**Tests.** `tests/pilot/test_traces.py` and `tests/pilot/test_success_after_mpi_init.py`.
