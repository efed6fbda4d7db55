# `apply` left no coordinator

A model testing the tools for operators found it. Three coordinators became one. `apply` failed half way, and undoing the edit did not bring the service back.

**Cause.** The new file was never compared with the running one, and the leaving site was stopped and forgotten first.

**Fix.** That change is refused. Sites are stopped and forgotten last. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `tests/install/test_changes.py`, and `test_a_fault_at_any_step_...` in `tests/install/test_apply.py`.
