# `run` undid what a later leg had delivered to its directory

Suspected by a model that read `cli/launch.py`, and then repeated on the real system in two forms. Both need a chain of legs with `--deliver` into the directory from which `run` was started.

| Form | Result |
|---|---|
| `run` writes leg 1's output after leg 2 has delivered a newer version of a file | It took that version for the user's, renamed it to `NAME.yours` and put the old one back. The last leg's output then could not be fetched. |
| Leg 2 renames a file that leg 1 has delivered | `run` did the same in the directory. But the old name was the only copy that leg 3 knew of, so leg 3 failed. |

**Cause.** `run` held delivered files back only for checkpoints, and only those that the job still had. It took each leg's output for the end of all delivery.

**Fix.** While legs follow, and for every checkpoint, a fetch removes no file of `--deliver`, and replaces none that somebody else has written. The removals are made once the last leg has ended, by the usual rule
that the file is read and compared first. `fetch -f` into a destination now holds such files back too. A delivered file is also no longer reported as an input that the user made too late.

| Option, by reasoning | Why not |
|---|---|
| Leave all such files to the delivery if the two paths are equal | The same path at another site is another directory, and one file system may have two names. |
| Apply only the last leg's output | An earlier leg's other changes would be missing, and nothing would appear until the chain ends. |

**Tests.** The last two of `tests/end_to_end/test_delivery.py`.
