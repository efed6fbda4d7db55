# An array of 200 follows another with `aftercorr`, and no other job of the deployment can take files from an earlier one for minutes, so every user's chain stands still

Found by a model testing work under stress.

**How it showed.** 200 members write 20 small files each. A second array of 200 has `#SBATCH --dependency=aftercorr:FIRST`. Then an
unrelated job takes one empty file from a completed job, with slots free. It was still queued after 50 s: "its inputs are being gathered
from job 2". Left alone, it waited for 98 s. The time grows with the square of the members, so the brief's 300 would take about four minutes
on one machine, and longer over a WAN or with real directories.

**Cause.** Each of 200 followers read all 200 outputs, and all gatherings stood in one queue.

**Fix.** Members with equal orders share one tree, and a submission has at most eight jobs in the queue. See [the
design](../merging-followed-jobs.md).

**Test.** `test_an_array_reads_each_giver_once_and_holds_up_no_other_submission`, in `tests/coordinator/test_gathering.py`.
