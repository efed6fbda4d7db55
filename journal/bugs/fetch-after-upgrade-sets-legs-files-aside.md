# A leg is fetched before the upgrade and the next one after it, and each file that both wrote is kept twice, as "a file of yours"

Found by a model testing upgrades and restores. It came with the fix of `fetch-replaces-another-arrays-results`.

**How it showed.** Leg 1 was fetched under `1d6c495b`, and leg 2 after the upgrade. Leg 1's restart file became `restart.yours`.

**Cause.** That release recorded no deployment with a fetched file, and no earlier legs in a leg's inputs.

**Fix.** For such a leg, a fetch finds the earlier ones by their aliases. A record without a deployment counts if its job's id and time of
submission match.

**Test.** `tests/client/test_marks.py`: `test_a_leg_replaces_the_files_that_an_earlier_release_has_fetched_of_the_leg_before`.
