# The user's profile ran `which`, and a sound chain of login scripts failed when it passed on a variable named `PROGRAM`

**Found** by a model testing recent fixes. The profile had `export EDITOR=$(which ls)`, and a `#!/bin/bash -l` leg called `sbatch --export=ALL,PROGRAM=$1 job.sh`. The job failed at the call. So it did with `ldd` and the variable `file`, and with `python3 -m pip completion --bash` and `NAME`. No release had this.

**Cause.** [The watch on the profile](profiles-library-reads-a-variable.md) guessed from the text of every file that a program had open. It missed `for PROGRAM in`, and took any quoted word of pip's for a part of a computed name.

**Fix.** The text of the system's files and of installed packages no longer counts. Python's lookups are seen instead: the watching library puts a folder in front of what `getenv` returns for `PYTHONPATH`, and that folder's `sitecustomize` (`programs/profile_python.py`) logs each name that is looked up in `os.environ`. Copying all variables counts for none. In the user's own shell scripts, `for`, `read`, `local` and `getopts` now make a variable the script's own.

Only adding `for` and `read` to the guess was rejected, by reasoning, since it leaves pip, and whatever the next large package spells.

**Cost.** A shell or Perl script of the system's shows no lookups. It is covered only by the trials with a marked and an unset value, as in release 1d6c495b, so this shape is back in [the open bug](profiles-library-reads-a-variable.md).

**Test.** `test_a_standard_script_counts_for_what_it_names_and_another_language_for_all` in `tests/programs/test_profile_trials.py`.
