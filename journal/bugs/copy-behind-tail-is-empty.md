# A script keeps a digest with `tail -f model.log | grep ... > digest &`, stops nothing itself, and the job completes with the digest empty.

Found by the tester of batch scripts.

**Cause.** At a script's end, `tail` and its filter were killed together, so the filter never wrote its buffer.

**Fix.** `pilot/image/filters.py` lets `tail -f` catch up, ends it and any `sleep` that holds a filter's pipe, and lets the filters finish. The shells
around them are killed first, or `(tail -f log | grep -q NaN; touch stop) &` would go on to its next command. Ending every writer in this way was not
taken: `tar c out | gzip >out.tgz &` would then leave a sound archive of a part of the data.

**Test.** `tests/pilot/test_step_ends.py`.

**For users.** A file that a batch script wrote with `tail -f log | filter >file &` may be short or empty, and can be made again from the log.
