# With `--open-mpi` and a conda environment that has UCX, a Python job failed at once

Found by a model that tried the leads about the clients. The job was failed for `etc/libnl/classid`, and then for `lib/ucx`. A C program ran.

**Cause.** That Open MPI links the network's libraries, which look in their own installation as they load. That goes with a C program's libraries, but not with those of a named MPI.

**Fix.** The settings and drivers of those libraries count as the machine's in any installation, as they do below `/etc`. Towline's transport uses none of them.

**Tried and rejected.** Bringing the installation: it changes the bundle of jobs that run today, and so refuses repeats under their keys.

**Test.** `tests/programs/test_judging.py`, `test_an_installations_settings_...`. The real environment was run by hand, on a lab.
