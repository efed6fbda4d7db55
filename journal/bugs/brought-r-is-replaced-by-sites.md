# `--bring ENV -- Rscript model.R` ran the site's R

Found by a model that ran real applications. The job completed on R 4.2 in the place of 4.5, or failed because the site had none.

**Cause.** As a job's first word, such an interpreter was always left to the site, and a node looks that word up on its real disk.

**Fix.** One that lies in what `--bring` names is a program of the bundle, like any other.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_an_interpreter_that_is_brought_...`.
