# A login script that a job submitted could miss a part of the profile

It is what [the trials of the profile](next-leg-reads-no-profile.md) neither learnt nor refused.

**Cause.** The trials began from the variables that the job's scripts assign. They knew nothing of those that a tool changes, and took the result for one marked value as the result for all.

**Fix.** They now also begin from the profile. `programs/profile_reads.py` runs it under `set -vx` with a mark of its own in each variable that its code names, and again without the marks that showed, since those may have hidden code.

| The case | Now |
|---|---|
| `module` changes a variable that the profile reads, as in `OUT=$NETCDF/lib` or `OUT=${OUT:-/usual}` | If a script runs such a tool, each variable that the profile reads is tried alone, and the result is right. Beyond 32 variables, a change is refused. |
| The profile passes a variable on, and also has a branch for one value | A variable that is compared with anything has only the values that were tried. A test for being empty, or for having an entry, is no comparison. |
| A branch needs two changes at once | Refused, unless those very values were tried together. |
| A branch for an entry of a search path, as in `case $PATH in *intel*)` | Refusing every change of `PATH` would stop most chains. So one more trial puts all the words of the profile's conditions in the list. Only if another variable then differs is a change refused. |
| csh shows no trace, since it takes no option beside `-l` | It does under the name `-tcsh`, which makes it a login shell too. |
| The profile hides its stderr | bash traces to a descriptor of its own. For other shells, each variable in a sourced file that did not show counts as compared. |
| Arithmetic, `${X/a/b}`, a search of `env`, or code after `set +x` | No mark shows there, so these were silently wrong at first. A script's variable that such code names counts as compared. |
| The caller has unloaded modules that the profile loads | The new script must unload too, itself or by a file that it sources. Otherwise the call is refused. |

**Checked against the real tools.** A profile that sets up Lmod or Environment Modules and loads a module, with and without a guard, and four self-resubmitting scripts with `module purge`, `load` and `swap`: 16 chains. The variables after
the second leg's own commands were compared with those after a real login. Nine were equal. Six lacked `/usr/share/man` in `MANPATH`, which the start file of Environment Modules adds, and one of those also kept a variable that the real second `swap` unsets.
One was refused: its script also assigns `LD_LIBRARY_PATH`, which Lmod reorders in a profile with no guard. Learning took 0.3 to 1.5 s.

**A wrong guess.** That last refusal comes from Lmod's `__LMOD_REF_COUNT_*`, so I left those variables out. The second leg then had the default module's folder in `LD_LIBRARY_PATH` without Lmod knowing of it, and `module purge` left it there.

**What no trace shows.** A program that the profile runs can read a variable that the profile's code never names. [Its code is read for those](profiles-program-reads-a-variable.md). The module system's own state is left to a
script that calls `module` itself.

| Rejected, by reasoning | Why |
|---|---|
| Refusing whenever a tool has changed a variable of the profile | That is every chain with `module purge`. |
| Running the profile at the call | The submitter's machine need not be there. |

**Test.** `tests/programs/test_profile_trials.py`.
