# executable-data-is-never-compared

Found by a model that ran the known bugs. A site's data file of mode 755 changed over a move unnoticed.

**Cause.** The mode decided what was software.

**Fix.** At level 2 the first bytes decide.

**Test.** `tests/end_to_end/test_submitters_files.py`.
