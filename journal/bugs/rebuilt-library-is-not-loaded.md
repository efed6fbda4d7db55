# A job on one machine rebuilds its model's library, and the model silently runs with the old build in the user's directory

**Fixed.** `tests/end_to_end/test_rebuilt_libraries.py` shows it.

Kind: wrong answer
Rank: 2
Area: Software
Promise: `docs/paths.md`, "`$PWD` ... lead to the job's copy, and never to your directory itself"; `docs/files.md`, "`exec` and `dlopen` see the present content" (F10, F23)
Trigger: This machine is the only site, as for `towline run` with no deployment. The model has the run path `$ORIGIN/lib`, and `$PWD/lib` is on `LD_LIBRARY_PATH`, from the script or the submitting shell. The script builds `lib/libgrid.so` anew, and an earlier build is among the inputs. A serial program and one built with MPICH show it. Likewise, a library that the script has removed from a folder on `LD_LIBRARY_PATH` is still loaded, where the loader should go on to the next folder.
Expected: "levels 75", from the new build, as under `bash job.sh`.
Got: "levels 30", and the job completes. The new library comes back with the results, so nothing shows that it was not used.
Cause: `_load_binary` in `src/towline/pilot/software/starting.py`. If all libraries of the job are `is_beside_its_user`, it starts the program as it is, trusting `$ORIGIN`. But the loader tries `LD_LIBRARY_PATH` before `DT_RUNPATH`, unmapped, and so opens the file in the user's real directory.
Repeats: 2 of 2
Control: Passes if the run path is the folder's absolute path. It also passes without the `export`, and in the lab, whose nodes do not see the directory.
Made by: no fix
Found by: a model testing what unchanged programs see

The proxy chose the right file, and then guessed that the loader would find it too. The loader opens an absolute path as it is, and on one machine that is the user's directory. The search now records each name that the loader would seek by an absolute path which holds another thing for the job than on the node (`Search.astray`). A program with such a need starts as the loader's argument, with the chosen files first on its path, and a plug-in is opened by a stub. [Needs by path](library-linked-by-path-is-stale.md) and [run paths](origin-overtakes-absolute-run-path.md) use the same record.

Four more shapes had that cause:

| Shape | Now |
|---|---|
| The job has removed the library | The name is linked to the site's, or to a stub whose one need does not exist, so the loader stops with its usual words. |
| The job has made it a link to a file outside | The link's target is loaded. |
| A program outside the directory has a run path into it | It is searched like one of the job's. |
| A site's library needs one that the job has put on `LD_LIBRARY_PATH` | That need is searched too. |

Taking the folder off the loader's path was not chosen, since a `DT_RUNPATH` would lead there again. It costs a second look at each absolute folder that is searched.

**For users.** On one machine, a job that rebuilt or removed a library in a folder on `LD_LIBRARY_PATH` could run with the build from before the job, so check such results.
