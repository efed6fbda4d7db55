# A command line was changed in silence

Found by a model testing the clients. `out_{{date}}.nc` lost a pair of braces in a job with no table, and `a : -env K V -n 1 b` ran one program.

**Cause.** The escape was undone even where nothing needed escaping, and a colon split only before three known options.

**Fix.** Double braces are an escape only where single ones would be filled or refused. A lone colon that is followed by `mpiexec`'s other options, by
a later `-n N`, or by `./PROGRAM` is refused with the remedy.

**Tried and rejected.** Refusing every lone colon, which turns away `cut -d : -f 1`.

**Test.** `tests/client/test_job_files.py`, `test_double_braces_are_an_escape_only_where_single_ones_would_be_taken` and
`test_a_second_program_is_never_taken_for_arguments`.
