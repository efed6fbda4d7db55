# A shell loop watches `tail -f` for an error, and when the script ends it takes its action for that error, while the job completes

Found by a model testing recent fixes, and made by 900076d3. `tail -f log | { while read ...; done; rm restart; } &` removed the restart file of a sound run.

**Cause.** Ending `tail` gave every filter the end of its input, which Slurm never does. Only a shell that waited for a child was killed first.

**Fix.** Before it ends `tail`, `pilot/image/filters.py` opens the pipe of each shell behind it for writing. The shell gets every line, is killed once it waits for more, and only then does the pipe end. The same goes for Python, Perl, Ruby and Tcl, unless the program has an output of its own, for which it may still hold lines.

**Not taken.** Killing such shells along with `tail` would lose the lines that a `grep` before them holds. Killing every interpreter would bring back [the empty digest](copy-behind-tail-is-empty.md).

**Limits.** `awk`, compiled programs and an interpreter with its own output still see their input end, and [are now disarmed first](watchdog-with-own-output-fires-at-the-end.md). The node's hold is in no image, so a shell that is restored from a cut taken during its last lines would see the end too. That was not tried.

**Test.** `test_a_watchdog_gets_every_line_and_never_the_end_of_its_input` in `tests/pilot/test_step_ends.py`.
