# `password: my old boat` in a settings file went with the job

Found by a model that tried to break the fixes. What was left of [aligned-secret-goes-with-job](aligned-secret-goes-with-job.md).

**Cause.** A value with no quotes was read up to its first space, and a word of under eight letters is no secret.

**Wrong guess.** That such a value cannot be told from a sentence. It need not be: a line that begins with the key is a setting in YAML and INI files alike. A
sentence that is taken for one keeps its file behind, and a job that wants the file then fails and names it.

**Fix.** Such a line counts, up to a comment.

**Test.** `tests/programs/test_scripts.py`, `test_a_start_up_file_with_a_secret_stays_behind`.
