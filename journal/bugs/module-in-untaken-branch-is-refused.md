# Scripts whose `module load` never runs were refused

Found by a model that tried to break the fix of [module-load-passes](module-load-passes.md). A `case` on the host's name, another machine's settings
file and the text of a here-document all ran rightly before that fix.

**Cause.** Reading a script cannot tell which lines will run.

**Fix.** Such a call is left to the node. The job gets a folder at the end of its `PATH` with `module` and `ml`, and the proxy fails the job if either is
started. A script that asks `command -v module` gets no such folder. Where the submitter has modules, branches are still refused: one of them is then
for that machine, and a rank, whose host is `rank-N`, would skip it in silence.

**Not chosen.** Passing such calls with no check brings the old bug back for a branch that is taken. `command_not_found_handle` is bash's alone. The
shell's message on stderr depends on the shell and the locale, and may be redirected.

**Test.** `tests/cli/test_modules.py`.
