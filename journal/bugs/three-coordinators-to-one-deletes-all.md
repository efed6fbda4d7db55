# Going from three coordinators to one deleted every job

Found by a model testing the operator's tools. After the documented edit, `status` said that there were no jobs, and both stores were empty
at the first collection.

**Cause.** The lone coordinator ignored `PATH/etcd`, and began with empty records. Stores and agents showed that it was behind, but only a
lost promise counted as harm, and replicas had told nobody of any. So it accepted the loss by itself.

**Fix.** A coordinator does not start beside records of the other kind, in either direction. With a new `path` it halts, because the sites
remember [the records' id](../whose-records.md). For stores that remember none yet, a store's evidence against empty records is never
harmless. Carrying the records over was left out, as a feature.

**Test.** `test_a_coordinator_does_not_start_beside_...` and `test_empty_records_halt_until_...` in
`tests/coordinator/test_whose_records.py`.
