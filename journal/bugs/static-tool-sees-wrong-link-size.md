# A static or Go tool is told a wrong size for an absolute link into the job's files

**Fixed.** The tracer corrects the size after the call. `tests/known_issues/test_file_calls.py` has the test.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/files.md`, links are kept (F7, F19)
Trigger: `ln -s $PWD/grid.1 grid`, and a static tool that calls `lstat` on it.
Expected: `st_size` is the length of the text.
Got: It is longer by the node's private path. `readlink` gives the right text.
Cause: [The fix](absolute-link-has-wrong-size.md) is in the file library, which such a tool does not load.
Repeats: every time
Control: Outside a job the tool prints the text's length.
Avoid: Use relative links.
Made by: no fix
Found by: a model that tried what the journal called left over
