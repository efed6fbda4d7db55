# `run` spliced a discarded run's lines with the true ones

Found by a model reviewing the manual's caveats. After a restart, 14 of 60 lines on stdout were not in the job's own file.

**Cause.** Replayed lines were skipped by their count, and never compared.

**Fix.** `Replay` keeps a hash of each shown line, 8 bytes. From the first that differs it gives the true lines, and says how
many bytes they replace. The command notes that on stderr. If its output is a regular file that nobody else has written to, it
also cuts those bytes out from among the other ranks' lines. A pipe gets both versions, with the note between them.

**Tried.** A new kind of event would break scripts that take whatever is no `Restart` for a `Line`, so it is a field of `Line`.

**Test.** `test_what_is_shown_less_what_is_withdrawn_...` in `tests/client/test_replay.py`, on random streams, and the tests of
files and pipes in `tests/client/test_following.py`.
