# The output had a copy of a restart file that an uninterrupted run lacks

Found by the `random` campaign, seed 9401. One rank's state, in text, had 24, 23, 23, 23, 23, 24, 23, 23 and 25 bytes in its nine sets. No byte was lost or wrong.
`lasting` showed the same with seed 9441.

**Open.** A file that grows twice and is never seen to shrink a little passes for a history, and is kept. An incarnation does not know the sizes of the
one before, so it misses a shrinking across a restart. That cause is inferred from the sizes, and the test shows it.

**Not built.** Comparing with the size that the restart found would see it. But a history that is begun anew, and is then a little shorter than the old one,
would pass for a state, and its records would be lost. An extra file is the lesser harm.

**Test.** `tests/known_issues/test_nodes.py`.
