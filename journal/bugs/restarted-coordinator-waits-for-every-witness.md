# A restarted lone coordinator waits for every witness

It was a known bug, which a model reproduced. With one of the other site's two store servers down, `logs` of a completed job gets no answer.

Open. One witness is enough to acknowledge a commit, so the absent one may be the only holder of a removal or a submission, and the
coordinator cannot know that its own disk is current. Needing both witnesses for each commit would stop submissions whenever one is down,
which is the commoner fault.

Commands now name the server that is awaited, and say that starting it with an empty `path` ends the wait.
`test_a_request_that_waits_for_a_witness_...` in `tests/coordinator/test_whose_records.py` checks that.
