# On one machine, an edited script passed as a repeat

Found by a model testing the clients.

**How it showed.** `submit --key K -- python ../model.py` gave the old job after an edit of `model.py`.

**Cause.** A repeat was told by what is sent. With this machine as the only site, scripts and named files stay where they are.

**Fix.** Under a key, the hashes of the user's scripts, of the Python modules that these import and of the files that the commands name go into `beside_ids`, up to 500 for a member.
Files below `TOWLINE_WRITABLE` are left out, since the job itself changes them. So are those of over 256 MiB: a tester's file of 20 GB held the first try up for 46 s.

**Rejected.** Adding them to `content_id`: every key from before the upgrade would then be refused.

**Since.** That left [key-ignores-unnamed-file-on-one-machine](key-ignores-unnamed-file-on-one-machine.md), and [a record of reads](../keys.md) has replaced the fix.

**Test.** `tests/cli/test_keys.py`, `test_code_and_data_that_stay_...`. The first try missed a module beside the script, which is not on the interpreter's own path.
