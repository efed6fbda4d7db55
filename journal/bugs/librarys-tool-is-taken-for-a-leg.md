# The success check failed a sound job whose compiled model has a tool that only a library names

**Fixed.** A model that compared the new refusals with `1d6c495b` found it by reading. `test_a_tool_may_be_named_only_in_a_library` in `tests/pilot/test_success_after_mpi_init.py` shows it.

**How it showed.** `./model run; ./model energy` failed with "its last leg did not give" the text, if the program holds that text and leaves its arguments to a library. It completed under `1d6c495b`.

**Cause.** A word that the program's own file lacks is [taken for the name of a case](unlike-serial-leg-passes-success-check.md). Scripts that load other code were left out of that rule, but binaries were not.

**Fix.** A binary is left out too if it calls `dlopen`, or needs any library but the general ones that `pilot/lead/case_names.py` lists.

**Cost.** Such a model's unlike legs stay unchecked, as they were under `1d6c495b`.

| Rejected, by reasoning | Why |
|---|---|
| Searching the libraries for the word | Nothing records which ones a run has loaded, and the job may have rebuilt or removed them by its end. |
| Leaving out every binary that needs more than the C library | That is every Fortran model. |
