# The output of a second `run` keeps rows of the first

Found by a model that tried to break the fixes. It came with the new merge of chains.

**How it showed.** A chain's second leg begins a table with `>>`. A second `run --output` to the same folder leaves both runs' rows in it.

**Cause.** A later leg's lines were added to whatever lay at that name in the folder.

**Fix.** If no job of this run has written the file there, it is set aside, and the leg's version is written whole.

**Test.** `tests/client/test_marks.py`: `test_a_legs_lines_follow_only_those_of_its_own_run_in_the_output_folder`.
