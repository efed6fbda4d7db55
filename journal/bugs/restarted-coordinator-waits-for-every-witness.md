# A restarted lone coordinator waits for every witness

It was a known bug, which a model reproduced. With one of the other site's two store servers down, `logs` of a completed job gets no answer.

Open. One witness is enough to acknowledge a commit, so the absent one may be the only holder of a removal or a submission, and the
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
