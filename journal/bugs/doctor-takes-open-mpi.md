# `doctor` failed a sound site if `python3` had an mpi4py for Open MPI

Found by CI, run without the virtual environment on `PATH`. The test job failed with "libmpi.so.12: cannot open shared object file".

**Cause.** The job's script took its interpreters from a variable, and submission follows a script's variables. So it examined `python3`, whose mpi4py on Debian is for Open MPI, and gave the job that MPI. The test program loads MPICH by name.

**Fix.** The script reads the interpreters from a data file, so none of them has a say in the job's MPI.

**Wrong guesses.** Load, and a change in how libraries are found. The tests passed alone only because their `PATH` differed. The job's stored description showed `openmpi4`.

**Test.** `tests/site/test_doctor.py`, `test_it_passes_a_sound_site_and_names_what_is_broken_at_another`.
