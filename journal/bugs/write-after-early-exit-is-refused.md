# A script was refused for archiving that it never reaches

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** `if ...; then exit 0; fi` above `cp result /archive/` did not spare it. `mkdir -p /archive/{a,b}` was refused though both existed, and so was a container below such an `exit`.

**Cause.** Only an `exit` that surely runs ended the walk's sureness.

**Fix.** Sureness ends at any `exit` that may have status 0, any `exec` of a program, and code that the walk cannot read. A `mkdir` is unsure if something matches its unknown parts. The check for containers stops at the same `exit` or `exec`.

**Test.** `tests/programs/test_outside_paths.py`, where generated scripts that are refused must really change a file outside under bash, or fail. Also `tests/programs/test_containers.py`.

The check for containers was not moved onto the walk whole, since it also reads loops, `$(...)` and commands in variables, which the walk leaves unknown.
