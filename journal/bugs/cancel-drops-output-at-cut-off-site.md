# A cancel at a cut-off site dropped the output of a program that had exited

Found by a model testing at scale. The program exited 0 while its site was cut off, and stored its output there. The user cancelled. When
the site came back, `fetch` gave only the inputs.

**Cause.** `Outcomes.end` closed the run, so the late `Exited` was ignored and the stores' hold ended. A late `Halted` or `CutStored` went
the same way, and so did all three if the job had been given up as out of reach before the cancel.

**Fix.** An end no longer closes the run. It closes as any other does, after `patience_s` with its sites in reach, and until then the stores
keep what they would for a job that goes on. `Outcomes.stored_late` takes the report, and the files are shown once they have two copies. The
outcome stands, and the history says that the program had exited.

A cut that has its second copy is not shown while the lead's site is unheard, since the output is committed once and an exit may lie behind
it. A timer on that wait would have dropped the exit again. Letting the exit replace the cut would have committed the output twice.

**Cost.** A job that ends without its last files keeps its cached copies for about `patience_s` longer.

**Test.** `test_files_whose_report_comes_after_the_end_are_kept_and_shown` in `tests/coordinator/test_halts.py`.
