# A cycle script was refused under its own keys

Found by a model testing cycles. Each cycle's jobs had the same names, and the second run of the script was refused for a difference in `needs`.

**Cause.** A name means the newest job that has it, which by then was a later cycle's.

**Fix.** Each key records when it was last submitted or repeated. If the jobs that were first needed have been repeated since the namesake was
submitted, the script has just been told their ids, and means them.

**Tried and rejected.** The first fix of [key-refused-once-source-is-removed](key-refused-once-source-is-removed.md) refused every namesake, which
kept this bug. Comparing the words alone passes a source that was run again with other inputs. Making a repeated job the newest of its name would
change what every command means by it.

**Test.** `tests/cli/test_keys.py`, `test_a_cycle_by_names_can_be_submitted_again`.
