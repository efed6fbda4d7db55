# A watchdog in `awk`, or in Python or Perl with an output file of its own, saw `tail -f` end with the script and took its action

Found by the model that fixed this for shells, and made by 900076d3. With `tail -f log | perl -e 'while (<>) { last if /NaN/ } unlink "restart"' >notes &` a sound job completed without its restart file. A compiled watchdog did the same, and so did any watchdog that a rank's script left behind.

**Cause.** `pilot/image/filters.py` ends the input of such a program so that it writes the lines that it holds. Until then it looks like one that makes a digest.

**Fix.** The two differ in what they do afterwards, so Towline no longer has to tell them apart. Each pipe behind the `tail` is held open until its readers have had every line. They are then disarmed (`pilot/process/disarmed.py`), and only then does the pipe end. A disarmed process and its children can write to what they have open. Opening another file for writing, changing a name, `kill`, `connect`, a launcher and `sbatch` fail with "Operation canceled". The file library enforces that, and the tracer does for a static program.

`sort` is not disarmed, since it needs temporary files. Nor is a `mawk` whose program has no `END` or `getline`, since it may first open its output when its input ends.

| Rejected, by reasoning | Why |
|---|---|
| Killing the process at its first action | It would lose the lines that it holds. |
| A flag in the node's page | A move would drop it. A resource limit is inherited, and is in the image. |
| Limits of 0 open files and processes | They do not stop `unlink`, `rename` or `kill`. |

**Cost.** One `getrlimit` for each call that changes a name or opens a file for writing. A filter that first opens its summary file after the end of its input no longer writes it, as under Slurm, and says why. One that polls its input without blocking waits 10 s for the end. What a watchdog only prints [still comes out](watchdog-prints-its-alarm-at-the-end.md).

**Test.** `test_a_watchdog_that_holds_lines_writes_them_and_takes_no_action` in `tests/pilot/test_step_ends.py`, and the last of `tests/image/test_background.py`. Copies through `gzip`, `xz -T2`, `tac`, `sort -o`, `sed w`, `dd`, `tee`, `split` and an `awk` that pipes to `sort` were also tried, and are whole.
