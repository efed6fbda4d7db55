# What a key compares

## The problem

A repeat under a key must be refused unless it would give the same output. The client guessed at submission which files outside the inputs a job would read: the oldest files
beside its script, the words of its command, the modules that a regular expression found. The guess was wrong in both directions, and three known issues said so
([one](bugs/key-ignores-new-file-beside-script.md), [two](bugs/key-ignores-unnamed-file-on-one-machine.md), [three](bugs/note-beside-script-breaks-key.md)).

## The design: compare what it did read

Under a user's key, every path that leaves the job's directory is put to the proxy, also on one machine. The proxy records a *look*: nothing was there, a link's text, a file's hash or only
its size and time, or the hashes of a directory's names. Each checkpoint and the output hold all looks so far. For a repeat the client asks the lead, or reads the store, and looks again.

| Choice | Option that lost, and why |
|---|---|
| A look tells only of the submitter's machine: from the survey, or from a disk that the site shares. | Record what the node saw. A site's own file would refuse every honest repeat. |
| Hashes and names | Refuse whatever has a change time after the submission. It compares two machines' clocks instead of two looks at one file. |
| The lead asks each node for its new looks, at a cut or a repeat. | Send them with the changes to files, as reads between nodes are. Each of N nodes would tell all the others of thousands of looks. |
| The record is made where paths are judged, so it covers `/opt`, `/usr` and `site-packages`. | Use the list of files that are compared between nodes. It leaves those out, and has no listings or misses. |
| A file's times count too, and a directory's or a link's if the job was shown them. | Only the bytes of a file that was read, so that it may be made again. That [gave wrong answers](bugs/key-ignores-times.md). |
| Python's import sees only names that it could import. | Every name. Then any new file beside a script refuses the repeat. |
| For a job that has not ended, the client compares its old bundle with this machine. | Keep hashes in the job's record, as before. That has no room for a large folder, and no earlier job has them all. |
| A repeat waits up to two minutes for a lead or a store, and is then refused with "try again". | Accept it unchecked. An outage may cost time, but no right answer. |

On one machine a job that has not yet read a file will read it as it is by then, just as a new job would. So an edit before the read is rightly no reason to refuse.

On one machine a key costs a trip to the proxy for each new path. Two ranks that import NumPy, NetCDF and h5py took 4.0 to 4.1 s with a key, and 2.5 to 3.4 s without, in three alternate runs on a
loaded machine. A repeat of 100 members took 1.5 to 3 s.

A submission with no key of the user's records nothing and checks nothing, so the client's own retries are as before.

## Jobs of earlier releases

They have no record. One that was sent elsewhere is compared by all that went with it, like one that has not ended. One that has run on one machine is refused with that cause, since
nothing shows what it read. Its old list of hashes has no paths, and could only be checked by guessing again.

## Limits

- Nothing below `TOWLINE_WRITABLE` or `--site-software` counts, nor what describes the machine. The job may change those itself.
- A job that was sent elsewhere and has yet to look at a path sees the machine as it was at submission. If a file is made there since, and no script names it, a repeat returns that job, while a new one
  would fail because the file did not go. Comparing the whole survey was rejected: it has 7,000 directories, `/tmp` among them, and would refuse nearly every honest repeat.
- A job that waits in the queue is compared with its newest checkpoint. A later cut that counts only after the repeat may hold more looks.
- A removed member has no record, and no output that could mislead.
- A job may record 200,000 looks. Beyond that its repeats are refused.

## The test

`tests/cli/test_keys_at_random.py` makes a random tree and random looks, changes one thing, and requires a refusal or an equal fresh run. It does so on one machine, at a site with no
shared disk, and at one with. A change may be to a time alone. `SEEDS=N` runs more.

It runs no MPI, and so missed that Open MPI's components lie at a made-up path, which was recorded as the submitter's. Every repeat of such a job was then refused. The fault campaigns, whose users
submit everything twice, found that. `tests/other_mpis/test_on_one_machine.py` now repeats a job of each MPI.
