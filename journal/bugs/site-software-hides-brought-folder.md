# site-software-hides-brought-folder

Found by a model testing the clients. With `--software site`, a brought folder below `/usr` was empty for the site's Python.

**Cause.** For a site's program only a file of the submitter's counted there.

**Fix.** A brought folder that the site lacks counts too.

**Test.** `tests/end_to_end/test_submitters_files.py`.
