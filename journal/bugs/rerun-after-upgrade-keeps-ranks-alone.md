# The changelog tells the user to run a program again that divides work by node, and `towline rerun` silently gives the earlier release's wrong result once more

**Open.** `tests/known_issues/cases/rerun-after-upgrade-keeps-ranks-alone/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: docs/operations.md: "a job keeps the behaviour, or protocol level, of the release that first launched it, until `towline rerun` starts it anew". CHANGELOG.md, on ranks that were each alone on their node: "Run such programs again." The history of a resumed job says that it keeps "the faults that the changelog names", and that "`towline rerun` starts it anew without them".
Trigger: Under deaa6be6 a script with `--nodes=1 --ntasks-per-node=4` has completed, and its program has seen four nodes of one rank. After the upgrade the user runs `towline rerun` on it.
Expected: The rerun's four ranks share one node, as those of a new submission do. A refusal that says to submit the job again would do too.
Got: The rerun completes with `MPI_COMM_TYPE_SHARED` of size 1, and neither `rerun` nor the history says so. Its results equal the first try's, so the user concludes that the fault did not affect this model.
Cause: coordinator/state/chains/legs.py:49 copies the stored spec, whose `cells` is None, and coordinator/state/cells.py:33 leaves that alone. Seen.
Repeats: 3 of 3
Control: The first try is submitted under this release, and its rerun's ranks share their node.
Fix: Give a rerun from the start unsized `Cells` if its spec has none. One with `--from-checkpoint`, and a branch, must stay as they are, and should say so. Whether the cells are whole from the start is the client's finding, which an old spec lacks, so the first shared window would make them whole. A leg that such a rerun submits then inherits its cells.
Found by: a model testing the operator's tools
