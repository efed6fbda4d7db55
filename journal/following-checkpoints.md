# Following checkpoints, and `--writes`

## The problem

Under `towline run` nothing appeared in the directory until the end, so a watchdog took a healthy run for a hung one. And an array whose members
wrote to `/project/exp/{member}` either failed, or with the advised link exited 0 with none of its files there, because a target that members share is never written.

## Showing files

| Option | Why it lost, or won |
|---|---|
| Call `fetch` after each checkpoint | A fetch removes nothing. A temporary file that one checkpoint happened to hold would stay, so the result would depend on when cuts fall. It also restores inputs that the user has removed. |
| Show only files that are new, and leave the inputs alone | Safe, but a second run in a used directory rewrites the very log that a watchdog looks at. |
| Mirror each checkpoint, and mark what was written as interim | Chosen. A later pass treats an interim file that the job no longer has like a submitted file that it removed. So the check that the user has not edited it is the same code. |

Only interim files are ever removed. What a plain `fetch` has drained stays, since it may be the only copy.

A pass for a checkpoint leaves out what could not be undone or would pile up:

- A path that someone else has changed. Two runs that write one log would otherwise set each other's version aside at every checkpoint.
- An input with a hard link. Changing one name in place, while the other was left out, made the other look edited.
- Everything, if the record cannot be saved. The last pass would take the interim files for the user's.

`tests/client/test_fetching_checkpoints.py` plays random jobs, follows them with kills at random calls, and compares with one fetch. What it and reading found:

| Mistake | Failures |
|---|---|
| Symbolic links were not marked as interim | 77 of 600 cases, with the next four |
| A file that gained a second name after a checkpoint came back as two files | 14 of 800 |
| The linked input above gave a needless `NAME.yours` | 9 of 800 without kills |
| A kill lost the interim mark, or left a folder's earlier mode | 6 in all |
| `ln a b; rm a` on a file that was only appended to: the ledger knew the lines under `a`, so they came twice | 1 of 1,200 |
| An input that is away at one checkpoint (`mv d e; mv e d`) was taken as removed by the user, and never came back | By reading. `Record.removed` notes it. |

After those, 1,600 of 1,600 pass. Waiting for the pass under way before the last one begins, instead of cancelling it, is deliberate: a cancelled pass
would release the directory's lock while its thread still writes.

## `--writes`

A link's target already travels and rolls back, so the node needed no change. The gap was on the way back, where a target is written whole or not at all.
Deciding per file inside the main view was the first idea, but members have different records and locks there. Instead each such directory is
fetched by itself, as if it had been submitted: members then share its record, its lock and its ledger of appended lines.

The cost is that all of `DIR` is read at submission. Sending only its folders would be cheap, but a job that tests for a file there would get a wrong answer.
