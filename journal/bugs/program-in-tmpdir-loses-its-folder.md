# After a move, a model that ran from `$TMPDIR` found neither the files nor the plug-ins beside it

Found by a model testing unchanged programs. `/proc/self/exe`, `$ORIGIN` and `dladdr` held the first node's own path, and the model completed on its defaults.

**Cause.** That of [program-in-tmpdir-gets-sites-libraries](program-in-tmpdir-gets-sites-libraries.md): a site's program keeps the kernel's path.

**Fix.** The same. Besides, the search for libraries took a file's real path to end in the submitter's, which does not hold in `$TMPDIR`. A library
that is reached through a link there now keeps the link's name and folder.

**Test.** `test_a_program_in_tmpdir_keeps_its_folder_over_a_move` in `tests/end_to_end/test_libraries.py`.
