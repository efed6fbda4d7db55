# One long pilot in a hidden partition stopped its site

Found by a model testing the connectors. Every poll failed with "Slurm has no partition ocean".

**Cause.** `scontrol` was not given `--all`, and a failure to mend one pilot failed the whole poll.

**Fix.** It is given `--all`, and such a failure leaves only that pilot as it is.

**Failed try.** Giving `sinfo` `--all` too passed against the stand-in, and left the pilot pending on the real Slurm. Beside `--partition`
it must be left out.

**Test.** `test_a_slurm_pilot_is_changed_or_ended_only_if_...` in `tests/site/test_odd_answers.py`.
