# Each member of an array submits its own next leg, and the web page sums the array up as "3 completed, has ended" while those legs run.

**Found by** the tester of batch scripts. `#SBATCH --array=1-3`, and `sbatch --array=$SLURM_ARRAY_TASK_ID job.sh` in the script. The summary has 3 completed members and no end to come. Later legs are single rows in `towline status`, or form a stray summary if their calls counted in the same instant, as two did once.

**Cause.** src/towline/protocol/ensembles.py:24-26 groups jobs by their time of submission, so a later leg is mostly a group of one, which coordinator/state/timelines.py:59 leaves out.

**Fix.** A job that a member has submitted under its own name and number is that member's next leg. The counts and the list of members behind use the leg that each has reached, with the work of all its legs. There is no estimate after the first leg.

The page's other faults were mended with it, and have tests there and in `tests/web/test_members_behind.py`.

| Fault | Outcome |
|---|---|
| The filter's examples found no simulated job, nor a job by the id that its script got | Fixed |
| A slow member was never behind | It is listed once it has outrun the completed ones. Nothing shows its steps before that. |
| Members that waited their turn filled the list | They are left out |
| The estimate jumped during a move | A member that has been queued for under a minute keeps its place |
| An ensemble's range found other jobs | The range is now a button that fills the filter in |
| "Time lost" meant two things, seconds were rounded in two ways, an unknown job hid the lists, a hold was not named, and "silent" was faint | Fixed |
| "List them all" drops two columns | Left |

**Test.** `tests/coordinator/test_timeline.py`, `test_an_array_goes_on_for_as_long_as_its_members_later_legs_do`.
