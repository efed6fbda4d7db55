# bash-profile-loses-bashrc

Found by a model following earlier testers' leads. `source ~/.bash_profile` got the site account's `.bashrc`.

**Cause.** Only executable, `.sh` and `.py` files were read for further names.

**Fix.** Every sourced file is read, and so is a login file whose name a script holds. Commands in dot files are not brought: an alias could otherwise choose the job's MPI.

**Test.** `tests/end_to_end/test_submitters_files.py`.
