# `towline submit -- lmp < deck` dropped the deck

Found by a model that ran real models and run scripts. LAMMPS read nothing, and the job completed.

**Cause.** `submit` never looked at its standard input.

**Fix.** A file at offset 0 is the job's input. In `while read ...; done < list` the offset is further on, so loops work as before.

**Open.** A pipe or a here-document looks the same as the rest of a piped loop's list. Reading it, as `run` does, would end that loop after its first job,
and refusing would turn the loop away. `submit` says that the job does not get it, and names the option.

**Test.** `tests/cli/test_jobs.py`, `test_submit_takes_a_redirected_file_but_nothing_from_a_loop`.
