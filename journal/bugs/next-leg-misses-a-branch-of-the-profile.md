# A login script that a job submits can miss a part of the profile

Open. It is what [the trials of the profile](next-leg-reads-no-profile.md) neither learn nor refuse:

1. A tool such as `module` has changed a variable that no script assigns. The new job keeps the caller's values if the profile only reads that variable, or if it sets it on a condition and the new script runs such a tool too.
2. The profile passes a variable on, as in `MODE=${MODE:-slow}`, and also has a branch for one value of it that no script spells out, or for two changes at once.
3. A condition does not show in a trace, since the profile is csh's or hides its stderr, and no script spells the value out.

| Option, by reasoning | Why not |
|---|---|
| Refuse the first | That is every chain with `module purge`. |
| Refuse the second | Profiles compare `PATH` and `LD_LIBRARY_PATH` with constants before they add to them, and most chains change those. |
| Run the profile at the call | The submitter's machine need not be there. |

**Test.** `tests/known_issues/test_later_legs.py`.
