# A completed branch can say that its files were not placed, although they were

**Open.** `tests/known_issues/cases/branch-misreports-its-files/` shows it, in the simulation only.

Kind: wrong status. The output is right.
Rank: 3
Area: steering
Promise: A job's status says what became of each put.
Trigger: A branch's first incarnation lost its pilot, and the coordinator then lost its disk three times before the second ran.
Expected: The put is shown as done.
Got: "namelist is not placed: the job ended first", with the put in the job's output.
Cause: Not known.
Repeats: Seed 20153, with two events and ensembles.
Control: The same seed without its lost disks, which takes another course.
Avoid: If a branch says that its files were not placed, look at its output before you run it again.
Made by: Not tried at the release.
Found by: the simulation
