# listing-hides-your-files

Found by a model testing real programs and travelling software. `glob` beside a script, on `PYTHONPATH` or beside a binary found none of the data there, and a namespace package was not found.

**Cause.** A folder of which only modules or libraries went was listed from its partial copy.

**Fix.** Such a listing is judged like that of any folder that did not go, unless Python's import makes it. The folder's other files go if that makes it whole. Modules of namespace packages go. What stays behind in a brought folder is now listed, and `lib*.a` stays only if it is an archive. [sites-files.md](../sites-files.md) has the options.

**Test.** `tests/end_to_end/test_submitters_files.py`.
