# The new `down` saved nothing of an earlier release's `local` jobs

Found by a model testing the operator's tools, from both earlier releases. `down` said that it waited for checkpoints, took none, and the job started over.

It is the same bug as [down-saves-nothing-of-earlier-release](down-saves-nothing-of-earlier-release.md), which has the cause, the fix and the test.
