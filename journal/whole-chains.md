# A member is its whole chain

**Problem.** For six members of three legs, the `wait` and `fetch` that `submit` advises both exited 0 with only the first legs. A model that tried the product as a modeller found it.

`wait` now does what `run` did. A job's status says whether it has submitted any, so only a chain pays for the listing of later jobs. The question was what `fetch` should write.

| Option | Verdict |
|---|---|
| Advise other commands, or print a note | The default would still give a third of the experiment. |
| The first leg whole, and then each later job's changes, as `run --output` does | It gives exactly a shared directory, once. But a second `fetch` would write the first leg over the last, and `run` keeps what it has applied only in its own memory. |
| The last leg whole, and then the changes of jobs that it has not had | The second `fetch` takes those changes for the user's, and sets them aside. |
| **The last leg alone, and name what it lacks** | Chosen. A leg starts from the final directory of the one before, with the side jobs that had ended, so in the usual chain it lacks nothing. Fetching it again is what `fetch` could already do. |

A leg is told by the shape of the chain before its name, since legs are often named by their year. The folder is chosen for the job that was named, and may pass between the legs of its chain, so `fetch NAME:1-6`, which finds the last legs, no longer puts member 1 in `job-31`.

`status` and the web page use the same rule (`protocol/legs.py`), and show one row for a chain. They also take all of a job's namesakes for legs, since a script may queue them at once, and never a member of an array that it has submitted.

[A later design](chain-places.md) has replaced these rules for telling a leg.

**Not done.** A chain that ends in several jobs takes a `fetch` for each. One whose first leg has been removed drops out of its array's count, since nothing then ties it to the array.

The tests that step through a chain leg by leg now say `--no-chain`, and are otherwise unchanged.
