# A job is refused if only `ld.so --library-path` says where a program's library lies

**Open.** `tests/known_issues/test_scripts.py` shows it.

Kind: refusal
Rank: 3
Area: Software
Promise: `docs/unchanged.md`, a script runs as it is (B12)
Trigger: A script runs `/lib64/ld-linux-x86-64.so.2 --library-path lib ./tool`.
Expected: It runs, as in a shell.
Got: "tool needs libf.so, which is not found", with a remedy that works.
Cause: A submission [looks for a named program's libraries](loaders-own-library-path-fails.md) only as the loader would without that option.
Repeats: every time
Control: With the folder on `LD_LIBRARY_PATH`, it runs.
Avoid: Put that folder on `LD_LIBRARY_PATH` when you submit.
Made by: no fix
Found by: a model that tried what the journal called left over

No fix was tried.
