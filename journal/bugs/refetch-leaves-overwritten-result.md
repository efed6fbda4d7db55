# A second fetch did not bring back a result that had been overwritten

Found by a model testing the clients. In the submitted directory it wrote no file, and exited 0.

**Verdict.** A bug, though 7f5d46f did the same. Its manual says that a file which both the job and you wrote becomes `NAME.yours`, with no exception for a second
fetch. Any other directory, and a fetch after `run`, already did that. A user who then removes the job loses the result, whereas an edit that is set aside is
named, and can be moved back.

**Cause.** A path was skipped if the job had not changed it since the last fetch, whatever lay there now.

**Fix.** A file or link that the job wrote is due again once it no longer looks as the fetch left it. Inputs that the job left alone, and files that it only
appended to, keep the user's edits.

**Test.** `tests/client/test_fetching_again.py`, `test_a_result_that_was_overwritten_...`.
