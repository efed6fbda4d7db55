# A restarted lone coordinator waits for every witness

It was a known bug, which a model reproduced. With one of the other site's two store servers down, `logs` of a completed job gets no answer.

Fixed where [a second voter can be had](../two-voters.md). [A whole site](restarted-coordinator-waits-for-absent-site.md) is still waited for.

Before that, one witness was enough to acknowledge a commit, so the absent one may be the only holder of a removal or a submission, and the
coordinator cannot know that its own disk is current. Needing both witnesses for each commit would stop submissions whenever one is down,
which is the commoner fault.

Commands now name the server that is awaited, and say that starting it with an empty `path` ends the wait.
`test_a_request_that_waits_for_a_witness_...` in `tests/coordinator/test_whose_records.py` checks that.

| Option | Why it is no fix |
|---|---|
| Mark the disk as current at a clean stop | A backup is taken after just such a stop, and has the mark too. |
| Trust the witnesses that answer | They may have been down for the commit. With an older disk, all that is in reach then looks exactly as if it had never been made. |
| Answer reads meanwhile | They could show a removed job, or take back an end. |

On real daemons, nine commands that met the wait each named the server and the remedy, and the remedy ended it. `sites` and `drain` do not wait.

## A server that has never run

A server that is added beside earlier witnesses, and has never answered, is no longer waited for. The records list the servers that count. A new one is
first listed as joining, and counts only once every earlier witness has that commit, so any of those can tell a coordinator with an older disk of it.
`control/witnesses.py` has the rules, and `tests/coordinator/test_added_witnesses.py` the tests.

| Option | Verdict |
|---|---|
| One list, written when the server first answers | A term could begin on a disk that has the list while the earlier witnesses lack it, and would count the new server at once. |
| Trust the list when the earlier witness comes back empty | With an older disk at the coordinator too, the absent server would hold the only copy of a job. |
| Let the first site's own store count until the second site has answered | A first site that has been put back whole looks just the same, and would take back jobs. Submissions need two sites' stores anyway. `apply` instead leaves the coordinator running until the new site does. |
| **Two steps, and a witness that has kept its records must vouch for the list** | Chosen. |

It costs two small commits when a server joins. An added server cannot acknowledge anything while an earlier witness has been down or unwritable ever since it was
added. Leases still need the mirrors of all sites but one, new ones included. Records without the list wait as before, and get it in their next term.
