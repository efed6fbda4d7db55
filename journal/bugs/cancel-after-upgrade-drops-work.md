# A cancel on a pilot of the first release threw the job's work away

Found by a model testing the operator's tools. After an upgrade from e28670a, `cancel` said that the work is saved first, and `logs` was then empty.

**Cause.** Such a proxy knows no `Halt`, so `Halts.begin` just stopped the ranks, and the job then had nothing left to wait for.

**Fix.** The job is asked for a parked cut, as for a hold, and ends when that counts. The wait has the same limits as any other, since the cut may be
refused. With restart files it waits for the next set, and says so if none comes in time.

**Test.** `tests/coordinator/test_halts.py`, `..._is_asked_for_a_cut_and_not_to_halt`. The test that stood there asserted only that the job ended, and
so hid the bug.

**Since then,** programs of an earlier release are refused. [old-programs.md](../old-programs.md) says what became of this fix and its test.
