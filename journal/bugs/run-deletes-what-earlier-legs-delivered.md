# `run` deleted what earlier legs had delivered to its directory

Found by a model testing delivery. Only the last of three years was left, and the stores had dropped the others.

**Cause.** `run` applied the legs' removals to delivered files too, once the chain had ended.

**Fix.** A path at which a delivery puts its files is never removed. That goes by the real place, so `DIR` may lie below the directory. The stage that cleared up is gone. An input that matches the pattern there stays too, since it may be an earlier run's only copy.

**Test.** `test_run_applies_the_legs_removals_but_not_to_what_was_delivered` in `tests/end_to_end/test_delivery.py`.
