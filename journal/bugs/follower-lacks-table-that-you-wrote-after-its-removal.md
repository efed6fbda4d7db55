# A running job has removed a file that earlier jobs appended to, you write it anew, and a follower silently lacks it

**Fixed.** A fetch now [dates merged lines by their job](../directory-moves-forwards.md), so the removal can keep its own time. The last test of `tests/store/test_removal_times.py` covers it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`, a dependency brings a job's changes, except to files that you have written since (BS10)
Cause: Such a removal is dated by its job's end.
Avoid: Write such a file only once the job that removes it has ended.
Made by: no fix
Found by: a model that mended a fix

It is what is left of [follower-lacks-file-that-you-wrote-after-its-removal](follower-lacks-file-that-you-wrote-after-its-removal.md).

**A failed try.** With the removal's own time, [a poll's merged table passed for the user's write](polled-table-outlives-its-removal.md). To tell the two apart, the follower would need the bytes that the remover had, or a record of what each poll wrote.
