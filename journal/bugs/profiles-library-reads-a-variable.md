# A login script that a job submits silently misses what the profile's program makes of one computed value of a variable that it never names

**Fixed** by a refusal. If the profile runs another language than the shell's, or a compiled program of the user's, it is taken to read every variable, so only the values that were tried can be passed on. That deleted the watch on Python's lookups, and the guesses from libraries' text that are described below. A system's shell script is read like the user's. What `module`, conda and Spack do is still known only by the trials, so the two `tides` below still differ. `test_so_is_one_that_a_library_reads_or_whose_name_is_computed` in `tests/programs/test_profile_trials.py` covers it.

Kind: wrong answer
Rank: 3
Area: Queue
Promise: docs/batch-scripts.md: "A `#!/bin/bash -l` script gets what your profile makes of them."
Trigger: The profile runs a program that searches all its variables for a value. Or a shell or Perl script of the system's reads the variable, or a module of a Python that runs with `-I`, `-E` or `-S`. Or a library reads a variable that only a tool such as `module` changes in the job. Only one value matters, and no script spells it out.
Expected: The profile's result, or a job that fails and names the variable.
Got: The usual result, and the job completes.
Cause: Nothing shows which variable such a program looks at. Only running the profile at the call would be exact. One chain with Environment Modules differs for the same reason: a real login loads `tides/1` again beside `tides/2`, if they declare no conflict, and `module swap` then unsets a variable of both. Here it keeps the value of `tides/2`.
Repeats: every time
Control: If the profile itself tests the variable, the call fails the job.
Avoid: Name the variable in a condition of your profile, or drop the `-l` from the script's first line.
Made by: no fix
Found by: a model that fixed the wider bug

**Fixed for libraries, compiled commands in `/usr/bin` and computed names.** `PYTHONPATH=~/lib python3 -m choice` first showed it, since [reading the profile's programs](profiles-program-reads-a-variable.md) had to guess which files they load. The profile now also runs once under `native/profile/watch.c`, which logs each file that a program closes and each name that it gives to `getenv`. A variable that the job's scripts assign counts as read if it was looked up, or if the code of such a file of the user's own looks it up. The text of installed code [no longer counts](which-in-profile-fails-chain.md). A call with an untried value then fails the job, and names the variable. What `module`, conda and Spack load is left out.

| Rejected, by reasoning | Why |
|---|---|
| `PYTHONVERBOSE` | It covers one language, and a profile often sends stderr to `/dev/null`. |
| A `sitecustomize` module alone | The profile may set `PYTHONPATH` itself. The watching library now adds one. |
| Counting every variable that a library names | Modules change dozens that large libraries mention, so ordinary chains would be refused. |

**Cost.** One more run of the profile, beside the others, and 65 lines of C. A call is refused if the user's own library names a variable that makes no difference.

**Test.** `test_so_is_one_that_a_library_reads_or_whose_name_is_computed` in `tests/programs/test_profile_trials.py`.
