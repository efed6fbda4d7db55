# A pattern in the script hid another shell's listing of the same folder

**Fixed,** for every shell but the script's own. Found by a model testing the known bugs.

**How it showed.** After `rm -f obs/*.tmp`, a Makefile's `cat obs/*.nc` missed a file that the user had added, and the job completed.

**Cause.** All shells' listings of a folder were one record, which any pattern of the scripts explained.

**Fix.** A listing now comes with the names of the process's first arguments, and the job records which file each other shell ran. A pattern explains only a shell that runs a text which has been read. So one from `make`, or with a script that the job has written, is unexplained.

**Test.** `tests/end_to_end/test_stale_names.py`.

**What is left.** The script's own shell may expand a pattern that its text does not show, as in `cat $(cat patterns)`, beside one that it does. The calls are the same as for the shown one. Python's listings are still one record.

**Rejected.** Taking an opened name that no pattern matches as proof of a hidden one would fail every model that reads a file which its namelist names, once the user saves a note.
