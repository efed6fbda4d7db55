# A new deployment with one reused store `path` took over another's records

Found by a model testing the operator's procedures. It listed the other's jobs, and a `remove` there reached the other deployment through the shared mirror.

**Cause.** An empty disk takes the id and the records of the mirrors. One old mirror beside empty ones is also what the loss of a site leaves.

**Fix.** A mirror says if it was last served under another authority. An empty disk then begins no term, and every command names that store.

**Options.** Passing over such a mirror would need no operator. But a deployment that lost its authority's key together with its coordinator's disk looks
the same, and would start empty beside its last copy. So the operator says which it is, with an empty `path` or with the file `adopt-records`.

**Test.** `test_an_empty_disk_adopts_records_of_another_authority_only_on_the_operators_word` in `tests/coordinator/test_whose_records.py`.
