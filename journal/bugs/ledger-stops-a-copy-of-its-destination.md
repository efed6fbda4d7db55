# A user could not copy a destination as a whole

**Found by** a model testing new fixes.

**How it showed.** Where the deployment has another account, `cp -r` or `tar` of a completed job's destination failed with "Permission denied". This
was never released.

**Cause.** Ledgers now stay, and so do a first try's replaced pieces. Both had mode 600.

**Fix.** Each naming records whether the group and others could read the file, by its mode, its folders' modes and their groups. A completed job's
ledger is readable by those who could read all its files, and a kept piece by those who could read its file. A rerun first makes a private copy of the
ledger, since someone may hold the old one open.

Mode 644 for all would be simpler, but a ledger holds digests, and a digest lets a job read that piece. Two limits remain. Making a file private later
does not make the ledger private, though doing so with the whole destination does. And the ledger of a job that has not completed is private, as it
always was.

**Test.** `test_what_a_completed_job_leaves_can_be_read_by_just_those_who_can_read_its_files` and
`test_a_rerun_adds_nothing_to_a_ledger_that_others_could_open` in `tests/store/test_delivery_meddling.py`.
