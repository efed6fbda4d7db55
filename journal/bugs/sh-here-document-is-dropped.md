# `submit` dropped a here-document under dash, or behind `timeout`

Found by a model that tried the leads about the clients, and by one that tried to break the fixes. The job read nothing and completed, after a note that a script's user does not see.

**Cause.** A pipe that the parent process also held was taken for a loop's list. But `timeout` and a wrapping script hold it too, and dash opens a command's
here-document in the shell itself.

**Fix.** `cli/callers.py` looks at all callers that hold the pipe. One that was started only to run this command does not count. Nor does a shell whose script
has no `read`, or a dash that has redirected its input and whose script gives `submit` a here-document. Since that rests on a script's text, the bytes are put
back into the pipe, so a wrong guess costs a loop nothing, and the job gets what `mpiexec` would have given it.

**Tried.** The descriptors alone: `./script > log` with a here-document looks just like `ls | ./script` with `submit >> ids` in a loop. The text alone: a
script with both a here-document and a loop gave the loop's jobs its list. Always giving a copy: a loop with `--key` would be refused once its list has grown.

**Test.** `tests/cli/test_jobs.py`, `test_submit_takes_a_here_document_...`. What is left is [looping-script-keeps-its-pipe](looping-script-keeps-its-pipe.md).
