# A failed `apply` left the sites with different files

A model testing the tools for operators found it. A new port was taken at the coordinator's site. Only that site went back, and the other was cut off.

**Cause.** Each site undid only its own step.

**Fix.** New ports are tried before anything stops, and any failure puts all sites back. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `test_a_fault_at_any_step_...` in `tests/install/test_apply.py`, and `test_unsafe_edits_...` there.
