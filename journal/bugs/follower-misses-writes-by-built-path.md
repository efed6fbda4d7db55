# A follower without `--writes` builds the path of a folder that its predecessor has changed, and silently reads the old files

**Fixed.** Such a follower now fails whatever its script names, and the search of its text is deleted. A sound one that never reads the folder needs `--writes` too. `test_writes_through_links_and_in_written_folders_arrive_at_their_own_paths` in `tests/end_to_end/test_followers.py` covers it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`, a dependency brings a job's changes (BS10)
Trigger: A job with `--writes DIR` changes `DIR/day`, and is not fetched. One with `afterok` and without that option runs `cat "$(cat where)/day"`.
Expected: It reads the new content, or fails and names `--writes`.
Got: It reads the old content, and completes.
Cause: The gatherer [searches only the follower's script and variables](follower-lacks-writes-named-by-variable.md) for the folder. Nothing compares what the job reads outside with what its givers changed there.
Repeats: every time
Control: With `--writes DIR` the follower reads the new content.
Avoid: Give every job of a chain the same `--writes`.
Made by: no fix
Found by: a model that tried what the journal called left over

No further fix was tried.
