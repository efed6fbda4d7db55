# An earlier serial leg's words passed the success check, if the legs' log was reused, renamed or written by `tee`

Found by a model testing recent fixes. In `for i in 1 2; do ./model $i >log; cat log; done` the second leg blew up with status 0, and the job completed. So it did with `mv log log.$i`, with `./model $i | tee log.$i` and a closing `tail`, and with 256 other commands after the legs.

**Cause.** [The rule for serial legs](earlier-serial-leg-passes-success-check.md) looked for each leg's words only at the job's end, in what was left of its log. It did not know where a pipe led, and it dropped the oldest runs.

**Fix.** The node searches a run's output as the run ends, and records the result in `Run.line_starts`. A pipe into `tee` or `cat` is followed to their files. When runs must be dropped, those that gave the text stay, with the later runs of their programs.

A first form recorded only yes or no, and trusted that unless the script could have traced the text. But that is so for nearly any script that names the text. So the record has the starts of the lines, which the lead judges as it does any other.

**Cost.** With a success check, a script without steps waits after each program until what that printed has been searched. A leg beside the script's own `tee` is [still not followed](unlike-serial-leg-passes-success-check.md).

**Test.** `test_a_leg_is_judged_by_its_log_as_that_was_at_its_end` and `test_later_commands_do_not_crowd_the_legs_out` in `tests/pilot/test_success_after_mpi_init.py`.
