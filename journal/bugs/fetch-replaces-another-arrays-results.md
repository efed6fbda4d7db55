# A fetch of a second array overwrote the first array's results

Found by a model testing the clients. There was no note and no `.yours`, and the first array had been removed.

**Cause.** Outside the submitted directory, any job could replace what any fetch had written. Only a lone member's folder was checked, and only by the array's name.

**Fix.** A job replaces only files of its own earlier tries and of jobs whose changes its inputs hold (`record.Descent`). A member's folder passes only to its rerun. Comparing names for every member would not have done: two arrays often both have their program's name.

**Test.** `test_a_second_array_of_the_same_name_gets_folders_of_its_own` in `tests/end_to_end/test_only_copies.py`, and `test_a_result_gives_way_only_to_a_descendant` in `tests/client/test_marks.py`.
