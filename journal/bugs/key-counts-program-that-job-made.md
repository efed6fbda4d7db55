# A key counts a program that its own job has made

**Found** by a model. A job installs a program below `TOWLINE_WRITABLE` on a disk that it shares with the submitter, and its script names that path. At the repeat the program exists, so it travels, and the software differs.

**Open.** The refusal is loud. Leaving such programs out of the key would accept a repeat after the owner has rebuilt one, which is worse. A fix needs a record of what the job wrote there.

Two cheaper ways were weighed by reading, and not built. Treating the program as a spare command compares nothing, since the nodes record no looks below `TOWLINE_WRITABLE`. Leaving it out if it was absent at the first submission, and its change time lies within the job's run, would accept the owner's rebuild during that run. That trades a loud refusal for an old result in silence.

**Test.** `tests/known_issues/test_outside.py`.
