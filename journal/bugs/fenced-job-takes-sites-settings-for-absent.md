# A fenced job took the account's dot files for absent

**Found by** a model testing the operator's tools.

**How it showed.** A script tested for `~/.modelrc` and a table in `~/.local`. Once a second user had submitted, it completed with its
defaults.

**Cause.** Every dot file in the account's home gave "Permission denied" and no failure. `[ -f ]` and `os.path.exists` take that for
absence.

**Fix.** Only secrets, login files, known caches and a few tools' settings are refused quietly. Any other file that exists fails the job,
with the remedy. That includes packages in `~/.local` which the site's Python lists, since they may take the place of other versions.

**Test.** `test_a_hidden_setting_of_the_account_does_not_pass_for_absent` in `tests/fence/test_privacy.py`.
