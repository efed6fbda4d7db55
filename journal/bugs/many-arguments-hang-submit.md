# `submit` computed for minutes on a few thousand arguments

Found by a model testing the size limits. `./merge *.nc` with 4,000 names took 72 s, and printed nothing.

**Cause.** To tell whether a word is code, each looked at all the words before it.

**Fix.** One pass over the words. It gave the old answers for 200,000 random commands. 10,000 names now take 3 s on a busy machine. Each member of an
array still pays about a second for the longest command allowed.

**Test.** `test_a_command_of_very_many_words_is_filled` in `tests/client/test_job_files.py`.
