# Two jobs on a node each take the first free name in /dev/shm, as a program for shared nodes should, and the second fails

**Open.** `tests/known_issues/cases/member-that-picks-a-free-name-in-dev-shm-fails/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: low. A regression. It is loud, but depends on which jobs share the node.
Promise: The program runs unchanged. It never opens the other job's file, and is right whether the node is shared or not.
Trigger: A create with O_EXCL, or a test with `[ -e ]`, of a name that another live job has made, followed by a try of the next name. Only where jobs have no fence.
Cause: e112eb36. `_is_refused_as_another_jobs` in pilot/files/outside/shared_memory.py fails the job for any call with the name, even a create that would only get EEXIST. (In the other direction, after any listing of /dev/shm `_has_listed` lets `[ -e name ]` see the other job's file in silence, as at 27477069.)
Avoid: Put the job's id in the name.
27477069 does right: both complete with their own data.
Found by: a model testing recent fixes
