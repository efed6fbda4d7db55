# `module restore` under Lmod failed the job for a file in `/tmp`

Found by a model testing the clients.

**Cause.** Lmod checks a collection in a file from Lua's `os.tmpname`, which is always `/tmp/lua_XXXXXX`, whatever `TMPDIR` says.

**Fix.** `native/files/mapping.c` leads such a name into the job's scratch folder, unless the node or the job has that path already. Allowing the write in `/tmp` was not taken, since a move would lose the file. Nor was a longer name from `mkstemp`, for which the caller may have no room.

**Test.** `test_luas_temporary_file_is_in_the_jobs_scratch_folder` in `tests/end_to_end/test_script_ends.py`.
