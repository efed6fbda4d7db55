# Whose changes a directory has had

## The problem

Models testing chains found a dozen wrong answers with one cause: the client guessed what a user's directory held. `singleton` took one fetched file for a whole job. A fetch took a later leg's inputs for what had been submitted. And any job could replace what any fetch had written, which lost an array's results.

## The design

The receipts of a directory, and of each folder of `--writes`, have a mark for each job, by deployment.

| Mark | When |
|---|---|
| Nothing | There is no mark, and the marks are older than the job. |
| Unknown | It is set before the first line is appended, so a partial, interim or killed fetch leaves it. It also stands for a job that is older than the marks, for a rerun whose first try is there, and for an id that has come again after a restore. |
| All but removals | A plain `fetch` has written all of an ended job, and a file that it removed is still there. |
| All | `run` or a stand-in has applied it, or a fetch had nothing to remove. |

A submission with a dependency sends the marks as spans. A fetch uses them with `Tree.history`, to take each input back to the version that the directory has (`fetching/inherited.py`). The rest of the fetch is unchanged: earlier jobs' changes simply count as this job's.

A job may be fetched to its own folder and its follower to one above, so a fetch also reads the marks of the folders above and below.

The first build marked only the earlier jobs' lines as having come within a whole file. The random test then found a leg's own row twice, when that leg was fetched again. So the receipts list, by file, every job whose lines the ledger does not know of.

## Options

These were weighed by reading, and not built.

| Option | Why not |
|---|---|
| One mark, "fetched" | A fetch removes nothing, so each cold-start flag would come again. |
| Treat all given files as submitted only if the directory has had all earlier jobs, as the first rough build did | After a fetch of some legs, each rewritten file leaves a `.yours`, and a table that two chains share loses one chain's rows to a `.yours`. Going path by path costs one pass over the history. |
| Refuse a dependent submission while a fetch is unfinished | A user who has looked at a log with `--include` would be turned away. The merge can settle an unknown job by comparing prefixes. |
| Hold the directory's lock while a submission reads it | That blocks fetches for a whole upload, and an array may have thousands of directories. The marks are read before and after instead, and a job that came in between is unknown. |
| Ask the coordinator who the earlier jobs are | They may have been removed. |
| Let a member that is submitted again take its folder, as before | Nothing tells it from another experiment with the same name. It goes to `job-ID`, with a note. |

## Costs

- A fetch to the submitted directory writes the receipts up to three more times. They keep the newest 20,000 marks.
- A second `run --output results`, or a fetch of an unrelated job to the same folder, keeps each differing earlier file as `NAME.yours`. That takes room until the user deletes them.
- `singleton` names every namesake that the directory has not wholly had, so its list grows with a chain that is never brought back.
- While the stand-ins' ledger has an unended job, each command asks the coordinator for the jobs after its cursor.

## What is left

- After a restore, an id in `Tree.had` may be that of a lost job whose results lie in another folder. A fetch to that folder takes them for an earlier leg's.
- An earlier release's records do not say whether a fetch was whole. `singleton` trusts them as that release did.
