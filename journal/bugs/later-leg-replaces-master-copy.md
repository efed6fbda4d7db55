# A chain's second leg replaced the user's own file

**Open.** The change below passes the store's test, but a real chain whose first leg calls `sbatch` still replaces the file.

**Found by** a model testing new fixes.

**How it showed.** The first leg found one of its inputs equal in the destination. The second changed it, and replaced the user's copy there.

**Cause.** With one user, or in a private root, any input from another job gave the right to replace an equal file.

**Fix.** The first leg's mark says that the file lay there before the chain came. Such a file is replaced only if a ledger shows that one of the
user's jobs wrote it. Demanding a ledger for every file would stop a chain whose user has fetched a job's output there, or has deleted the ledgers. So
a copy is still replaced if the job that it was submitted with never looked at that place. Its bytes then stay in `earlier-jobs`.

**Test.** `test_a_later_leg_does_not_replace_a_master_copy_that_the_first_found_equal` in `tests/store/test_delivery_seals.py`.
