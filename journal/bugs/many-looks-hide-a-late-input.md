# A job misses an input that came late and then looks for many other files, and `run` exits 0

**Open.** `tests/known_issues/cases/many-looks-hide-a-late-input/` shows it.

Kind: wrong answer
Rank: 2
Area: Files
Promise: docs/steering.md, "`run` names a file that appears in the input directory, with the command that sends it. It exits 1 if the job then looks for that file in vain".
Trigger: `obs.0` is made after the submission. The job looks for it in vain, and then tests for `obs.STEP` at each of 50,000 steps.
Expected: `run` exits 1, since `mpiexec` would have used the observations.
Got: The job prints "did without observations", and `run` exits 0.
Cause: Vain looks go to a table of 4,096 slots in which a newer name replaces an older one (src/towline/pilot/files/replica/sought.py). By that design, 3,000 other names already hide half of all misses. Only read.
Repeats: 3 of 3
Control: With no further looks, `run` exits 1.
Known: journal/bugs/late-forcing-file-reads-as-absent.md admits that two names in one slot keep only the newer. The manual does not.
Fix: Hand a name to the proxy before its slot is reused. If names must be dropped, note that, and take every late file for missed. `wait`, `fetch` and the stand-ins use the same record.
Found by: the tester of the journal's leads
