# `client.status(12)` said that the coordinator could not be reached

Found by a model testing the Python API, as a lead. An id that is given as a number raised `ConnectionError` after 30 s.

**Cause.** The request went out with a number where the protocol has a string. The coordinator dropped the connection, and the client tried again.

**Fix.** The client turns ids into strings. A second tester found more of the kind: `wait` of an empty generator waited for every job, and
`Job(software="Site")` passed as "mine". Ids are now listed before they are counted, and a `Job` checks its choices and takes paths.

**Test.** `tests/cli/test_names.py`, `test_a_lone_id_or_pattern_is_a_list_of_one`.
