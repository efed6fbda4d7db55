# A program that probes its packager's home failed the job

Found by a model that tried a tester's leads. The tester saw conda's Julia fail for a path below `/home/conda`. It was repeated on the survey alone, and not with Julia.

**Cause.** `/home` was listed only if the submitter's home or inputs lay in it, so otherwise any path there "may have existed".

**Fix.** The survey always lists `/home`, as it does `/opt` and `/tmp`.

**Test.** `tests/programs/test_judging.py`, `test_the_survey_knows_which_homes_there_are_...`.
