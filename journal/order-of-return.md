# A job's changes come back in its own order

**The problem.** The watcher lets a driver wait for a job's last file. But places were written one after the other, and within one only regular files were ordered, by their times of modification. So [`done` came before scratch](bugs/done-file-comes-before-results-in-scratch.md), and [a lock went before the results](bugs/lock-is-removed-before-results-come-back.md).

**Decision.** Every fetch locks all of a job's places in sorted order, plans all, and fills all drafts before any place changes. A refusal or a new plan for one is one for all. For the stand-ins, one list of changes then follows the times in `Tree.placed_ns` and `Sights.removed`.

- A name comes when it had both its name and its content. A node records the last 5,000 renames, links and given times, and the rest is in each file's record.
- A folder that was moved into place is filled under a draft's name with hard links, and renamed. Without hard links its files come one by one.
- A renamed file's new name comes before its old one goes. A removal whose time is unknown comes last.

| Rejected | Why |
|---|---|
| Scratch first, or flags last | A renamed file may be the flag or the result, and the flag may lie in scratch. |
| The inode's time of change, which every output has already | A final `chmod -R` would reorder everything. It is used only for what has dropped out of the 5,000. |
| The same order for `fetch` and `run` | Files that were appended to are written in runs of one folder, each of which saves that folder's ledger. Interleaved folders make that quadratic, and nothing promises an order there. |

**The oracle** (`tests/end_to_end/test_order_of_return.py`) runs a random script in plain directories and as a job, and compares the places after each call of the poll. Half of its polls are killed once. It found three faults in my first version:

- A file in a moved folder took the time of a later hard link, so the folder came without it.
- A name that had once been replaced, and later left with its folder, went at the earlier time.
- A new hard link to an input waited for a later `chmod`.

Its other reports were its own: a folder replaced by another of the same name, and a copy over an equal file. Seeds 1001 to 1200 then agreed, but for one of that last kind. With the oracle mended, seeds 2001 to 2200 all agreed.

**Limits.** Only a file's last version comes. What a moved folder took along goes when that folder's name was last removed, which may be late, but is never early. The output of an earlier release comes by times of modification, now across all places.

**Cost.** Seconds on a busy machine, alternately, three times each. No difference stands out from the noise. Jobs that share a path of `--writes` now download in turn, where only their writes to that path took turns, and that was not timed over a slow link.

| | 27477069 | Now |
|---|---|---|
| A poll that brings 20 files to two places | 0.93, 0.79, 1.07 | 0.89, 0.87, 0.85 |
| The same with 4,000, half of them in a moved folder | 2.14, 2.12, 2.28 | 2.06, 2.25, 1.91 |
| Waiting for that job | 1.30, 1.81, 1.72 | 1.27, 1.51, 1.30 |
| `fetch` of 16 members of 2 MB that share a folder | 1.30, 1.21, 1.64 | 1.14, 1.47, 1.19 |
