# One restart of a store server made a flowing copy count as stuck

Found by a model testing storage and the control plane. 20 s after one error a cut was thrown away, or a failed job's files were, while the bytes
arrived at the link's rate.

**Cause.** Only a first try was hopeful, and a failure was forgotten only when the whole copy was done.

**Fix.** Stores report for which roots they have stored new data, and that ends the wait. See [slow-is-not-stuck.md](../slow-is-not-stuck.md).

**Test.** `tests/coordinator/test_stuck_copies.py`.
