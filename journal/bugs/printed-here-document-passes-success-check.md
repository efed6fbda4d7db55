# Under `set -v`, the echo of a here-document that `cat` writes to a file passes the success check

Found by a model that tried what the journal called left over.

**How it showed.** After `set -v`, a script ran `cat >check <<EOF` with `grep -q "NORMAL END" log` in the body. The job completed, though its model had not printed that text.

**Cause.** `pilot/lead/traces.py` [counted a body that `cat` may print](trace-of-trap-passes-success-check.md), unless the script was seen to run its file.

**Fix.** In any here-document, the echo of a line that is plainly code does not count: a search, a comparison, an `echo` or `printf`, or the setting of a variable that the body uses.

**Rejected, by reading.** Leaving out every body that goes to a file. A script may write its status so, and then print that file or have it checked. So [the echo of data still counts](echoed-data-passes-success-check.md).

**Test.** `test_nor_does_the_echo_of_code_in_a_here_document_that_never_runs` in `tests/pilot/test_traces.py`.

**For users.** Under `1d6c495b`, check the logs of completed jobs whose scripts use `set -v` and have the success text in a here-document.
