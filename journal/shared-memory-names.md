# One owner for each name in `/dev/shm`

**Problem.** Ranks on one node share `/dev/shm`, and ranks on two do not, so a result could depend on placement. A series of fixes guessed what a script meant: from the program's name, `rm`'s flags, an earlier
test, the first word of a file's name, and whether a file was filled within a minute. Two bugs stayed open because a script that shares a file and one that wants a copy on each node make the same calls.

**Decision.** The rank that makes a file owns its name until the file is gone. Any other rank that gives the name to a call fails the job, on any node. One hook in the library, before the call, replaces four after it.

| Option | Result |
|---|---|
| One `/dev/shm` for the whole job | A prototype passed the known tests, but silently doubled a table that each node stages. |
| The maker announces each name | A prototype of five lines worked. But every node must then keep all names, hear of each removal and rename, and get them again after a restore. |
| A node that lacks a name asks the others | Chosen. Nothing is saved or announced. It costs a round trip for a name that is not the rank's own, and two for a new file. |
| Let `stat` of another's file succeed everywhere | It would keep `ls -l /dev/shm` working, but needs stand-ins with true attributes for `stat`, `access`, `chmod` and the rest. Before, `stat` had them and `access` did not, which was itself a dependence on placement. |

Two nodes may make one name at once. Each notes it before asking, and counts it as owned until the file has been seen, so at least one finds the other.

**Wrong guess.** At first a node asked only if the file was missing. Two proxies on one host see each other's files, so the second took another rank's file for a person's. It now asks whenever it knows no owner.

Named semaphores follow the same rule. Before, two ranks could share one on a node but not across nodes.

**A job of an earlier release** may already have one name on each node, so it keeps the old rule for a missed file. Its `rm` of another node's file now acts as on a cluster.

**Test.** `tests/end_to_end/test_shared_memory.py` runs random scripts on one, two and three nodes, and requires one outcome.

Only the names that [an ended step has left](bugs/steps-shm-file-is-absent-after-a-move.md) are saved, since no image holds their files.
