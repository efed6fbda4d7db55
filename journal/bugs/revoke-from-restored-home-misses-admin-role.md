# `revoke` from a restored home left a person's other role in force

Found by a model testing the operator's procedures. A user was made an admin after the home's backup. From the restored home `revoke ann` exited 0, and she
then cancelled another person's job.

**Cause.** A serial number follows from the name and the role, and only the roles whose files the home held were revoked.

**Fix.** A person's name revokes the present serial number of both roles, held or not. That takes two of the list's 1,000 entries. `revoke user-ann` still
names one role.

**Test.** `test_a_home_from_a_backup_revokes_a_role_that_the_person_was_given_since` in `tests/net/test_holders.py`.
