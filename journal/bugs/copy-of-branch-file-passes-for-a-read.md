# A branch that ignores its changed file completes with its parent's result, if the script copies that file

**Open.** `tests/known_issues/cases/copy-of-branch-file-passes-for-a-read/` shows it.

Kind: wrong answer
Rank: 2
Area: Ensembles
Promise: ensembles.md, that a member fails if it "ends without having read a changed file". That page admits that a `cp` counts.
Trigger: The model reads its namelist only at its start, and the script archives it with `cp` at the end. The user branches with another namelist.
Expected: The member fails.
Got: It completes with the parent's value, beside an archived namelist that has its own.
Cause: Any process's read ends the check. Counting only an MPI program's would fail scripts that copy the file to the name that the model reads. Following the copies was not tried.
Repeats: 2 of 2
Control: Without the `cp`, the member fails.
Avoid: Branch only with files that the model reads again as it runs, and check that two members' results differ.
Made by: no fix
Found by: a model trying what the journal admits
