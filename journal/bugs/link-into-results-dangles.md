# A link into the earlier results came back dangling

Found by a model following up earlier testers' leads. `initial.nc -> results/final.nc` with `--output results` led nowhere.

**Cause.** Earlier results were left out even if a link led to them.

**Fix.** What the job's links lead to or through is kept. A link to a whole folder of results points at that folder, since
copying it would nest one level deeper with every run.

**Tried.** Pointing every such link at the original is wrong when the same fetch replaces `final.nc`.

**Test.** `test_a_link_into_the_earlier_results_...` in `tests/client/test_fetching_again.py`.
