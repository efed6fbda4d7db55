# `apply` dropped a job's work in silence

A model testing the tools for operators found it. The coordinator moved and its site left. A job on a `local` pilot went back to its last checkpoint, and `apply` exited 0.

**Cause.** The old coordinator stopped first, so `down` could save nothing, and its warning was thrown away.

**Fix.** Such jobs are saved and held before any site stops. A move and a removal take two edits. The warnings of `down` are passed on. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `test_a_fault_at_any_step_...` in `tests/install/test_apply.py`.
