# An output counted at two sites while one copy was already damaged

Found by a model that ran the known bugs. A bit flipped in one site's copy of a file that a checkpoint held, and the job ended 6 s later. The output reused the chunk and
counted. The loss of the other site then destroyed it.

**Cause.** A site trusted a hash for a lease, or for 20 s a GB up to six hours. A later checkpoint makes up for that, but nothing follows an output.

**Fix.** For an output the coordinator asks for `afresh`, and no hash from before the request counts. A checkpoint trusts a hash for one lease, whatever its size.

**Cost.** Each output is read back once at each of two sites, with the inputs that it still holds. Inputs of over 1 GB that many jobs share are read once in each lease in which
one of them counts a checkpoint, where that was held to 50 MB/s. An output in S3 is read back too, with a request for each chunk. Checkpoints there are
still left to the service's checks.

**Test.** `test_an_output_is_hashed_afresh_however_lately_it_was_hashed` in `tests/store/test_disk_errors.py`, and `test_only_an_output_is_asked_to_be_hashed_afresh` in
`tests/coordinator/test_storage_upkeep.py`.
