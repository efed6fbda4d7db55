# A command that only a Makefile named stayed behind

**Found** by a model that gave the submitter other builds of all commands than the sites, as on another distribution, and ran 16 ordinary scripts. Three failed, each with a remedy:
`cmake .`, which runs `make`, and a Makefile and an `awk -f` program that each ran a command which is not a standard one. All three would have run on the site's build before commands were compared.

**Cause.** Only the words of scripts and of compiled programs were taken for commands.

**Fix.** `make` is a standard command. If a job names it, the Makefiles among its inputs are read, with those of `-f` and `include` (`programs/makefiles.py`). The compiled commands of their recipes and variables travel as spare ones. So do those that a program of `awk -f` gives to `system` or to a pipe.

A name that is only computed as the job runs, as in a generated Makefile, is compared with the site's build like any other, and the failure names `--bring`.

**Cost.** The bundle of such a job also holds commands of targets that it never makes.

**Test.** `test_so_is_one_that_a_makefile_or_an_awk_program_runs` in `tests/end_to_end/test_sites_own_files.py`.
