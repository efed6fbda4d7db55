# A replaced lone coordinator came back, and acknowledged jobs were lost

Found by a model testing the operator's tools. Its host booted with the old `deployment.toml`. The two coordinators took the term from each
other, a submission vanished, and its id was given out again. `revoke` did not know the old one's name.

**Cause.** Stores served any certificate with the role. The two had different witnesses, so each could overwrite a mirror that the other
relied on. `revoke` looked only at the daemons of the present file.

**Fix.** A store refuses a coordinator of a site that has none in its own file, so the old one never has a witness. `revoke` names any
credential in the home. The refusal reads as an outage, not as an order to stop: one store with a stale file would otherwise stop the true
coordinator. It compares sites and not indexes, so that reordering the list is harmless.

**Test.** `test_a_store_refuses_a_coordinator_of_a_site_...` in `tests/coordinator/test_whose_records.py`, and
`test_a_daemon_that_has_left_the_file_can_be_revoked` in `tests/net/test_holders.py`.
