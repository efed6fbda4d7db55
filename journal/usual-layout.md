# A script in a centre's usual layout

**Problem.** A model that tried Towline as a modeller would wrote a script that reads from a project's tree, runs in a new folder of `$SCRATCH` and archives to a third tree. It passed
`--dry-run`, and then failed four times, each time for one more path. One more submission was refused, since the advised folder did not exist yet. `--writes` on the archive sent all its old output.

| Option | Verdict |
|---|---|
| The job owns any new name below a folder that its submitter may write | The right end, and not built. A node must know that the name was absent at submission, which the survey cannot show for every folder. The mounts are also fixed at the start, and would have to grow on all nodes at once. |
| Read the script, and add `--writes` and `--bring` unasked | A guess would then decide a result. A job that reads a path in place today, on a file system that its site shares, would get the version of its submission. |
| Make a new folder at submission, and treat it as any other | `mkdir` without `-p` would fail, and `[ -d DIR ]` would take a cold start for a restart. |
| **Read the script, refuse once with every option, and let `--writes` take a new name or one file** | Chosen. |

The same script now takes one refusal and no failed run. A new name is a target with no entry, as a dangling link's is, so nothing changed on the nodes. A fetch makes the folder, and then updates it
like any other of `--writes`.

A file is left out of `SubmitterPaths.written`. Only a folder's own receipt says which jobs it has had, and a file has none, so a follower would have got an earlier job's lines twice.

The readers in `programs/script_patterns.py` were no use here. They turn a quoted blank into `_`, which is harmless in a pattern and names another folder in a path. `shell/shell_walk.py` keeps each word,
and marks as unsure whatever a branch, a function or an unread file may have changed. A seeded test compares its sure words with bash's. That found that I had let an assignment in a pipeline last.

Of 265 public scripts of sh or bash from the repositories of ocean models and their tools, each read alone with made-up folders for `$SCRATCH` and `$WORK`, none would be refused and 11 get a note. The slowest took 0.04 s.

## Not done

- An append still sends the whole file, and `--writes` on an existing folder all that it holds.
- A job has no `/tmp` of its own.
- Scripts of csh, helper scripts, and the scripts that a job submits are not read.
