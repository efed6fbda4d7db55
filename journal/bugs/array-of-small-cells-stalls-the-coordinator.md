# A user submits a large array of wide jobs with a small `--ranks-per-cell`, within the stated limits, and the coordinator answers nobody for longer than a lease

**Open.** `tests/known_issues/cases/array-of-small-cells-stalls-the-coordinator/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 3
Promise: docs/promises.md, Limits: 5,000 "Jobs in one submission", and 32,768 for "A job's ranks". By the same page, ranks pause when a coordinator is away for longer than its lease.
Trigger: `towline submit -n 32768 --ranks-per-cell 2 --array 1-5000`, on a deployment whose sites could hold such a job. No fault is needed.
Expected: The submission costs about what it does with no cells, and other commands are answered meanwhile.
Got: `towline status` of another job gets no answer for 30 s, and the lease is 20 s. The stall grows with members times cells: it was 7 s for 5,000 members of 2,048 ranks, 18 s for 8,192 ranks, and 26 s for 32,768 ranks in cells of one. That running jobs then pause was not tried.
Cause: src/towline/protocol/cells.py:64 and 77. `sizes_to_pack` and `describe_cells` walk every cell, and the first makes two records for each. coordinator/state/submissions.py:91, and cells.py:15 and 84 beside it, call them for each member, on the event loop. The stalls were seen, and the cause was read.
Repeats: 4 of 4, two of them with 16,384 ranks
Control: Without `--ranks-per-cell`, the longest wait is 1 s.
Fix: Let `_counts` give runs of equal cells by division, and not one item for each cell. Or work these out once for each distinct shape in a submission. Any other caller of `shape_of` that goes through all waiting jobs, as a new leader may, pays the same.
Found by: a model testing the product's guards and limits
