# A cancel gave up on files that were still being copied

Found by a model that ran the known bugs. 60 MB at 1 MB/s took over ten times `patience_s`, and all files were dropped.

**Cause.** The limit counted from the request.

**Fix.** A copy is given up only when it has been stuck for `patience_s`. While the nodes store, both limits start again whenever a store reports new
data under the job's hold. See [slow-is-not-stuck.md](../slow-is-not-stuck.md).

**Test.** `tests/coordinator/test_halts.py`, `test_a_cancel_waits_for_a_slow_copy_on_any_wall_clock`.
