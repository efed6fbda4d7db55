# Python's import found no `experiments/high-res` beside the script, and the job completed on its defaults

Found by a model that ran real applications. A folder of data for `importlib.resources` was missed too.

**Cause.** Only folders with Python's kind of name and with modules travel. Import's listing is exempt from the check, and import never looks at a path that its listing lacks.

**Fix.** The code that each Python runs for the proxy adds a last finder. In a folder that went in part, it looks for a subfolder of the module's name, and lets the
usual finder try it. That is judged like any path: it is read from a shared file system, or the job fails with the remedy.

**Tried and rejected.** Listing the folders that stayed behind: only hashes of such names may leave the machine. Bringing every folder with a `.py` file, whatever its
name: `run-001` often has one, and folders of data would still be missed.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_import_never_misses_a_folder_...`.
