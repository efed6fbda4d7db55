# Links that lead out of a brought folder were dated 1970

Found by a model testing the fix of [brought-folders-lose-their-times](brought-folders-lose-their-times.md).

**Cause.** Such links travel as text beside the bundle's tree, so that fix found no time for them. Files that are only listed had none either.

**Fix.** The bundle has their times in a file of its own, which is no part of the id by which a repeated submission is recognised.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_a_brought_folder_shows_the_submitters_times_modes_and_links`.
