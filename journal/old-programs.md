# Old programs are refused, and old data is not

**The problem.** Up to `eda2cb8`, a job could run on in an earlier release's pilot, and a client could talk to an earlier coordinator. A review counted 82 lines in 49
files that tested a level, most against a bare number, where `7f5d46f` had 22. The coordinator had a second way to cancel a job, the scheduler a second kind of
pilot, and renamed fields kept their old names on the wire. Several of the worst bugs came from such mixtures, and none could come from a deployment of one release.

| Option | Verdict |
|---|---|
| Keep mixed releases working | Each change to a message needs a fallback and a test with real old daemons. It saves one wait in the queue at each upgrade. |
| Store a job's whole runtime with it, and have no levels | Old checkpoints would need a release in between, and running jobs would miss fixes to the proxy. |
| Each daemon states its level, and its peer decides | That was the old design. A level of none meant the first release, so an old end could not know that it should refuse. |
| **Raise the handshake's version** | Chosen. All three releases already refuse a Greeting of another version, so it works in both directions, for every connection, before any message is decoded. |

The old Answer has no version, so the new one has a field whose default is the old version. The new end can thus tell the refusal without parsing its text, and
word it with the remedy. An old client takes a refusal for an outage, and showed it only after 30 s. It stops at once for a revoked credential, so a person's refusal has that
mark. That took the test of both directions from 37 s to 8 s. A new client gives up at once on each replica that refuses it, but still asks the others.

**Fencing needed no code.** An old proxy cannot join its agent, so its lease runs out and its ranks stop. The pilot then counts as silent, like any that is cut off.

One thing stays for old programs: `down` sends SIGTERM to a local proxy that does not catch the newer signal. People upgrade a laptop's installation in place, with its
daemons running, and then have no old `hold`. That line saves their work.

## What is left of levels

A restored process keeps its old C, so a job's level stays. Each test of it now has a name in `Since`, in `protocol/levels.py`. One line of `sed` in the Makefile turns that
table into C's header. A committed header with a test that compares the two would make two files to edit for each entry. No release had level 2 or 3, so their tests now ask for 4,
and three that only told 2 or 3 from 4 are gone. A checkpoint of those commits would be taken for one of level 1.

## Jobs with restart markers

Their checkpoints hold no processes, so they must restart once more, and the model may then begin its history anew.

| Option | Verdict |
|---|---|
| Keep the code that judged which versions matter | It was 400 lines of guesses, with two known losses. |
| Refuse such jobs | Stored jobs must open. |
| Keep the old checkpoint as a root of its own until the end | The coordinator, collection and `rerun` would all have to know of it. |
| **Each later cut names the set's files, and the output is compared with them** | Chosen. Cuts already had a list of earlier versions. No byte is copied. |

The first cut of this release marks that list as having the last set, so that it is added only once. A set's file is left out only if the output begins with it, or if it is made of
the very chunks of an input. So overwritten restart files get copies too, which is the price of not guessing. So do files in `$TMPDIR`, since the program may move one into the output
under any name. Comparing extents first means that a file which was only appended to is not read, and that checkpoints show no copy of it.

What an old release lost at its own restarts stays lost: `e28670a` kept no earlier version, and `7f5d46f` none from `$TMPDIR`. The test showed the latter.

The tests earned their time at once. A new note of names that were not found looked a path up among the job's mounts, and a job of `e28670a` has none. Each of its new
processes crashed, and no other test noticed.

## Tests and cases that no longer apply

| Was | Now |
|---|---|
| Jobs run on in old pilots; old pilots take no job, and count against the node limit; new pilots take none from an old coordinator | `test_pilots_that_were_left_running_are_fenced_and_their_jobs_resume`, from each release. It checks the bytes, that no two copies of a job run at once, and that the old pilots are cancelled. |
| A client refuses options that an older coordinator would drop; `down` saves the jobs of a release that still runs | `test_clients_and_daemons_refuse_each_other_and_down_still_saves_the_jobs` |
| A lead of the first release is asked for a cut on a cancel; the case `cancel-after-upgrade-drops-work` | Such a pilot is silent. `cancel` then exits 1 and says that the newest work is not saved, as the case shows and `test_a_cancel_whose_pilot_dies_says_that_the_work_is_lost` checks. |
| Upgrades from `2590d9e`, `1ec0376` and `56bc6a6` | They were not releases. `eda2cb8` is added, and so are held jobs and jobs that were cut in each step. |

Building a release takes 20 s, which each test used to pay. It is now built once, and each test gets hard links that it can delete.
