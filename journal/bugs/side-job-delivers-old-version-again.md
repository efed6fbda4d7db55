# A side job delivers an old restart file a second time, after the next leg's newer one, and an archiver overwrites the only copy of that

Found by a model testing chains with delivery, branches and reruns.

**How it showed.** Leg 1 wrote and read `restart.nc`, and leg 2 replaced it. An archiver moved each away. A slow plot, which had year 1 as
an input, then delivered that again, and the archiver put it over year 2.

**Cause.** A job delivered every stored input whose name was free.

**Fix.** A file that a job got from another, and has left alone, counts as delivered if a list of the same user's shows that very version,
or a note shows that it has been superseded. What lies at its name does not matter.

**Cost.** Each job hashes such a file once, and looks it up in the other jobs' lists. Small ones are not written in batches.

**Test.** `tests/store/test_delivery_heirs.py`: `test_an_old_version_neither_arrives_again_nor_waits`,
`test_a_given_file_that_only_looks_like_a_delivered_one_arrives`.

**For users.** If you moved delivered files away while a chain with side jobs ran, check that your archive has the last leg's version of each file that several legs wrote.
