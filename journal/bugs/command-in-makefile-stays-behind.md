# A command that only a Makefile names stays behind

**Found** by a model that gave the submitter other builds of all commands than the sites, as on another distribution, and ran 16 ordinary scripts. Three failed, each with a remedy:
`cmake .`, which runs `make`, and a Makefile and an `awk -f` program that each ran a command which is not a standard one. All three would have run on the site's build before commands were compared.

**Fixed for `make`,** which is now a standard command.

**Open for the rest.** The words of a Makefile could travel as spare commands, but included and generated Makefiles, and those in other folders, would have to be found first.

**Tests.** `tests/end_to_end/test_sites_own_files.py`, and `tests/known_issues/test_outside.py` for what is open.
