# The trace of a `trap`, `eval`, `bash -c` or a script that the job wrote passes the success check

Found by a model testing the system.

**How it showed.** Under `set -x`, `trap 'grep -q "NORMAL END" log' EXIT` made a job complete whose model had blown up.

**Cause.** [A trace is known by its command](traced-check-shows-success.md), and only a script's outer commands were listed. A script that the job wrote counted only with a `#!` or a usual suffix.

**Fix.** `pilot/lead/traces.py` also lists the commands in the strings of `trap`, `eval`, `alias` and `sh -c`, and in variables that those run. Here-documents, and what is printed to a file or a shell, may be code or messages, so their commands count only after a prompt.

**Rejected.** Reading every quoted string as code: `say() { echo "+++ $1"; }; say "run had a NORMAL END"` would fail a sound job. A first try took `eval "$check"` for any command at all, with the same effect.

**Limit.** Under `set -v`, [data in a here-document for `cat`](echoed-data-passes-success-check.md) still counts.

**Test.** `tests/pilot/test_traces.py` has bash trace 11 such scripts.

**For users.** Under `1d6c495b`, check the logs of completed jobs whose traced scripts name the success text in a `trap`, `eval` or `sh -c`.
