# A half-written marker counts if its rank fails only later

What is left of [aborted-marker-counts-as-whole](aborted-marker-counts-as-whole.md), found by the model that fixed it.

**Open.** A script may copy its logs for minutes before it passes the model's failure on. By then the set looks like a sound one with a later failure, which is what retries are for.
Waiting for the next set would cost every move a whole set's work.

**Test.** `tests/known_issues/test_nodes.py`.
