# A leg dates a deadline file ten minutes ahead, and the next leg silently takes it for passed

**Open.** `tests/known_issues/cases/deadline-file-dates-next-leg-ahead/` shows it.

Kind: wrong answer
Rank: 3
Area: Legs
Promise: B11, the same files as an uninterrupted run
Trigger: One leg runs `touch -d "+10 minutes" deadline`. The next runs `touch now; [ now -nt deadline ]`. Any deadline will do that is under 15 minutes ahead when a leg starts.
Expected: The test is false.
Got: It is true, since new files are dated 600 s ahead.
Cause: `_last_written_ns` in `pilot/files/cuts/saved_files.py` takes any time up to 900 s ahead for that of a fast clock.
Repeats: 2 of 2
Control: Passes with a deadline an hour ahead.
Avoid: Keep a deadline as a number in the file.
Made by: d005e5ef
Found by: a model testing the recent fixes
