# `run` appended lines that had been delivered

Fixed, and never released. Found by a model that tested [delivery](../delivery.md).

**How it showed.** With `DIR` the input directory, `run --deliver` of `echo 1 >> hist.log` left the line there twice, and exited 0.

**Cause.** `run` appends a job's lines to whatever is there, and took the delivered copy for someone else's rows.

**Fix.** A file that matches a delivery is always written whole. An equal one stays, and any other becomes `NAME.yours`. Comparing `DIR` with the local path would be a guess, since a site may mount it elsewhere.

**Test.** `test_run_does_not_append_the_lines_that_were_delivered_to_its_own_directory`.
