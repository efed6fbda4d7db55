# Changed data in a brought directory passed as a repeat

Found by a model testing storage and the control plane. A submission under a used key got the old job's id, and its results from the old forcing.

**Cause.** A bundle was identified by each source's size and time, and a directory counted as (0, 0). The bundle's own digest is of no use, since it
holds a survey of directories that keep changing.

**Fix.** Under a key that the user chose, the client hashes the names, modes and bytes of all that the bundle would store, less the survey, into
`content_id`. That also catches a file replaced with its size and time kept. Keys stored without it are compared by the old id. The cost is one more
read of the bundle, only with `--key`.

**Tried and rejected.** Changing the old id to walk directories: true repeats of stored keys would be refused. The digest of the tree without the
survey: it holds times, which differ for a copy of stdin, and `__pycache__`, which any import changes.

**Test.** `tests/cli/test_keys.py`, `test_what_a_job_brings_is_compared_by_content`.
