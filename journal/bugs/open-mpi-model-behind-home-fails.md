# open-mpi-model-behind-home-fails

Found by a model testing real programs and travelling software. An Open MPI model started as `$HOME/build/model` was run as an MPICH job.

**Cause.** Programs were sought in unexpanded words.

**Fix.** Scripts are expanded once, for commands and files alike. A name that is truly built at run time still needs `--open-mpi` or `--bring`, and its failure does not yet say so.

**Test.** `tests/programs/test_scripts.py`.
