# A wide job's live output came every 30 s

**Cause.** Lines are shown only once the coordinator has been sent their numbers, and these reports were 0.1 s apart, plus 1 ms for each rank that had ever printed. So one greeting from each of 30,000 ranks delayed all later lines by up to 30 s.
`ls` and `cat` wait in the same line.

**Fix.** The gap is at most 2 s. Such a report has 240 KB, and took 6 ms to encode and decode on a loaded machine, which is 0.3% of that gap.

| Rejected | Why |
|---|---|
| 0.03 ms for each rank | A followed ensemble of 256-rank members would send three times as many reports. |
| Reports of only the ranks that have changed | Agents keep just the newest report of each kind, and a new leader must learn all from it. |

**Test.** `tests/pilot/test_live_output.py`.
