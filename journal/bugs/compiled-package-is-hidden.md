# A folder of only compiled Python modules was "not found"

Found by a model that ran real models and run scripts.

**Cause.** A folder counted as a package only if it had a `*.py`.

**Fix.** An extension module counts too. A `lib*.so` alone does not, or every build tree would travel.

**Test.** `tests/programs/test_scripts.py`, `test_a_folder_of_compiled_modules_...`.
