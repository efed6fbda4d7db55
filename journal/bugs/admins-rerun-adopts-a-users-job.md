# An admin's rerun adopted a user's job

**Found by** a model testing the clients.

**How it showed.** The rerun belonged to the admin, so the user could not see it, and a fetch applied its `--writes` to the admin's files.

**Cause.** `rerun` submitted under the caller's name.

**Fix.** `rerun` refuses another user's job, as `branch` does.

**Test.** `test_a_loan_seals_and_only_the_users_own_rerun_gets_the_jobs_owner` in `tests/coordinator/test_deliveries.py`.
