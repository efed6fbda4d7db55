# The centre puts a pilot on hold, and `why` keeps saying that the job should start within seconds.

**Found by** the tester of public reports. `scontrol hold` by the centre, on a queued pilot of an idle cluster. "waiting for pilots to start at a" and "It should start in about 3 s", though only a person can end the hold. `sites` shows nothing, and only `pilots` has the word `JobHeldAdmin`.

**Cause.** site/providers/slurm.py:38 has no class for a held job, so its reason stays a detail of an ordinary queued pilot. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.

**Fix.** Both providers report a hold as a fact of the pilot. `sites` counts held pilots, and `why` names the hold and gives no estimate.

Making it the site's problem was considered, but one held pilot would then stop all other requests. Replacing the pilot would go against the centre's decision.

**Test.** `tests/site/test_slurm.py`, `test_a_held_pilot_and_an_option_that_slurm_refuses_are_named`.
