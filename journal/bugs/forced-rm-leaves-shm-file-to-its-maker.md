# `rm -f` of another node's file in `/dev/shm` only hid it

What was left of [rm-removes-shm-file-on-each-node](rm-removes-shm-file-on-each-node.md), found by a model that reviewed that fix. `[ -e F ] && rm -f F && work` worked twice.

**Cause.** `rm -f` removed only its node's stand-in, so that `rm -f /dev/shm/stage.*` on a fast node would not take what a slow one has staged.

**Fix** (`pilot/files/outside/shared_memory.py`). `rm -f` always succeeds, so a script that claims a task with it relies on what it saw before.

| Before or in the `rm -f` | Now |
|---|---|
| It also names a file of its own node, or that node has made one whose name has the same first word | It tidies up, and other nodes notice nothing. |
| A `stat` of the name, other than by `ls`, `du`, `find` or `rm` | The maker's node removes the file, as for `rm`. |
| Only a listing | The name leaves every node's listings. The maker can still use the file, and lists it again by writing it anew. |

Both marks are in a cut. Earlier releases ignore the new message, so no version changes.

**Cost.** A round trip for such an `rm -f`.

At first a loop that tested and removed each name of a glob took the file of a slower node, as a model that tried to break the fix found. Hence the rule on like names.

**It stayed open** where the maker tests the name after an `rm -f` of the first or last kind. That is also what `cp` does with a staged file, so the two scripts make the same calls, and
either answer breaks one of them. The data is kept.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
