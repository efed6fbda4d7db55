# `hold` stopped a job with a restart set from before the command

Found by a model testing storage and the control plane. With `--checkpoint files`, a job at step 13 was held at once with the set of step 2.

**Cause.** The lead keeps the last marker's capture and answers any order with it. The coordinator took every cut from the wanted number on to hold
all the work.

**Fix.** `CutStored` says which cut had been ordered when the capture was made. Only a capture from after the wanted order answers a user, so the
coordinator asks again. The old set is still stored, and serves if the pilot ends first. For a lead that does not say, the previous answer is taken as
the bound, which may cost one more set.

**Tried.** Two designs were dropped on paper. An order that refuses the old capture leaves nothing to save when the wall limit comes first. An age in
seconds is unsafe, as the report's delay is unknown.

**Test.** `tests/coordinator/test_controls.py`, `..._is_not_stopped_with_a_set_from_before_the_request`.
