# A program that the profile ran could act on one value of a variable

It was left over from [the profile's missed branches](next-leg-misses-a-branch-of-the-profile.md), and was a known issue. With `export OUT=$(sh ~/choose)` in the profile, where that script tests `$MODE`, a login script that a job submitted with a computed `MODE` silently got the usual `OUT`.

**Cause.** A trace shows only the profile's own shell, and a marked value takes the same branch as none.

**Fix.** `programs/profile_programs.py` reads the programs that the trace shows: inline code, scripts with what they source, call or import from beside them, the strings of binaries, and the lookups of loaded modulefiles. A call that gives one of their variables an untried value fails the job, and names the variable. Values that the scripts spell out are tried, and get the right result.

Each search path that the profile changes is now also tried alone. The same 16 kinds of chain with the real Lmod and Environment Modules were compared with a real login again. Before this, three lacked an entry of `MANPATH`. Now 14 are equal, one is refused as before, and one differs. That one, and what reading cannot find, are [still open](profiles-library-reads-a-variable.md).

| Rejected, by reasoning | Why |
|---|---|
| Refusing every changed variable whenever the profile runs a program | Nearly every profile runs one, and nearly every chain exports something. |
| Watching `getenv` | Shells and Python copy the whole environment at their start. |
| Reading every program that the profile names | An alias for the model's own script would stop its chains. bash traces every command, so only those count there. |
| Running the profile at the call | The submitter's machine need not be there. |

**Cost.** Three more runs of the profile for each search path that it changes. A call is also refused if such a program names a variable that makes no difference.

**Test.** `tests/programs/test_profile_trials.py`.

**For users.** A login script that a job submits is now refused if the job has changed a variable that a program of your profile reads, where it silently got the usual result before.
