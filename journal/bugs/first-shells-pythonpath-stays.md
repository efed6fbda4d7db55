# With no deployment, every job got the first shell's `PYTHONPATH`

Found by a model testing the clients. A later job imported an experiment's version of a package, and completed.

**Cause.** A pilot's `PYTHONPATH`, `LD_LIBRARY_PATH`, `PATH` and `LANG` count as the site's. On one machine they were those of the command that had started the daemons.

**Fix.** There, a job that has brought all its variables gets no others (`pilot/node/environment.py`). `--software site` still asks for the daemons'. Starting the
daemons with fewer variables could break a Towline that is itself found through them.

**Test.** `tests/cli/test_homes.py`.
