# A rank's wrapper suspends a tool that is linked to MPI, and the job is restarted as if a rank were suspended

**Fixed.**

Kind: failure
Rank: 3
Area: Ranks
Promise: `docs/unchanged.md`, by which what cannot run rightly is refused with the cause and a remedy
Trigger: A wrapper starts `./monitor`, which is linked to MPI but never calls `MPI_Init`. It keeps that suspended while the model works for 70 s.
Expected: The job completes, or is refused once with a remedy.
Got: "a signal has kept monitor suspended for over 24 s", and the job runs again from the start.
Cause: `is_suspended_rank` in `pilot/image/suspended.py` takes any stopped process that maps libmpi for a rank, unless an older one has joined the world. [The earlier fix](suspended-forked-helper-restarts-the-job.md) left this.
Repeats: 2 of 2
Control: The job completes if the tool is not suspended.
Made by: no fix
Found by: a model testing what the fixes left

A suspended `sleep`, or a tool with no MPI, did not pass for a rank in this wrapper. That job was refused once, with the cause and a remedy.

**Fix.** A process that has not joined the world is no rank if another of that rank has, whichever is older. The wrapper above a rank still counts as one, since a fault that stops it needs the restart.
The job is now refused once, with the cause and a remedy. It still cannot run, since an image cannot say that a process is stopped.

**Test.** `test_a_tool_that_a_wrapper_started_before_the_rank_is_not_taken_for_it` in `tests/fabric/test_suspended_helpers.py`.
