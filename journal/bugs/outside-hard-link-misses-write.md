# A hard link from elsewhere missed what the job wrote before it removed the file

Found by a model running the known bugs, and earlier by the random scripts. `echo result >>ledger.txt; rm ledger.txt` left the other
name of that file without the line. Replacing the name afterwards, as `sed -i` does, lost it too.

**Cause.** The output held no file without a name.

**Fix.** A node keeps an input that was changed before it lost its last name, and the output lists it apart. A fetch to the submitted
directory applies the change to the submitted inode first, if that has a link from elsewhere.

**Options.** Noting at submission which inputs have such links would keep only what is needed. But it changes the digest of those
directories, and a stored `--key` would then refuse its true repeat. So every such input is kept, up to 32 MiB in all and the smallest
first: a model that updates a large restart file and then removes it must get its room back. Beyond that, the write is still missed.

**Test.** `test_a_link_from_elsewhere_shows_...` in `tests/cli/test_paths.py`. The random scripts in `test_paths_at_random.py` excused this
difference from `mpiexec`, and no longer do.
