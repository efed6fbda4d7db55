# A new file beside a script passes as a repeat

What is left of [key-ignores-data-beside-script](key-ignores-data-beside-script.md).

**Open.** A job that lists its script's folder would see the new file. But workflows put their own flags and lists there between a submission and its repeat, and
refusing those breaks repeats that are true. Telling the two apart needs a record of whether the first job listed the folder, which it may not have run yet.

**Test.** `tests/known_issues/test_programs.py`.
