# A run that was continued with `--input-from 'ID:*'` got copies in place of its links

Found by a model that ran real models and run scripts. `latest` became a folder, so `ln -sfn seg2 latest` left the old state in force.

**Cause.** The join followed every link, which suits `ID:latest`, but not a pattern that takes the target too.

**Fix.** A link stays if the pattern takes its target, with a relative text. Where both jobs have one link to a file outside, the file goes behind the link.

**Test.** `tests/cli/test_needs.py`, `test_a_run_that_is_continued_with_all_its_files_keeps_its_links`.
