# A secret in `.cshrc` went with a csh job

Found by a model that tried the leads about the clients.

**Cause.** Settings files were searched for `NAME=value` only, and not for `setenv NAME value`, an aligned `=` or JSON. A dot file that is a link into a plain
folder was not searched at all, nor was a folder such as `~/.csh.d` that a start-up file goes through.

**Fix.** All those forms and places are searched. Such a file stays behind, and a job that reads it fails with the remedy. In JSON a bare `"key"` or a hash does
not count by itself, since data files are full of them.

**Test.** `tests/programs/test_scripts.py`, `test_a_start_up_file_with_a_secret_stays_behind`.
