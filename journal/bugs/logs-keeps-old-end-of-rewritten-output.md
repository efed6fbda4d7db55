# A batch script rewrites its output file, and `run` shows the old result followed by half a line

Found by the tester of the journal's leads. The file was right, and only `logs` and `run` were wrong.

**Cause.** The copier in `native/launcher/script.c` compared only the file's size and its first 4 KiB.

**Fix.** Each look also compares the last 4 KiB that were copied. At the script's end it compares a checksum of all of them, which also finds an edit
in the middle that keeps the length. After a difference the file is shown again from its start. Having the file library report truncations was not
taken, since it would miss a write in place.

**Cost.** The output file is read once more when the script ends.

**Test.** `tests/end_to_end/test_script_ends.py`.
