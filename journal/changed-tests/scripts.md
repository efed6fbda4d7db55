# Changed tests of batch scripts and legs

| Test | What was wrong | What replaces it |
|---|---|---|
| `test_a_legs_files_are_newer_than_those_of_a_leg_whose_clock_was_ahead` | It stood in for a fast clock with `touch -d '+5 min'`, and so asked for [the bug](../bugs/deadline-file-dates-next-leg-ahead.md) that dates new files after a deadline. | The test of that name in `tests/end_to_end/test_clocks_of_legs.py` steps a site's clock by an hour, and asks for the same order, after a dependency and after `--input-from`. |

A second reader found the old test wrong, and the new one stricter on clocks, but without a leg that a script submits. That has been added.
