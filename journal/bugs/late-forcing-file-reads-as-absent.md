# A forcing file that was made after the submission read as absent, and the job exited 0

**Cause.** A job works on a copy of its inputs as submitted. `run` named only a new file at the top of the directory, and nothing did after `submit`.

**Fix.** `towline put` sends such a file. And each node notes the names that its processes look for in vain, with the time of the last look. If a file of that
name was in the input directory by then, and the job never had it, `mpiexec` would have given another result. `run` then exits 1, and `wait` and `fetch` name the file.
At first those two exited 0, since a last name alone gave false alarms. Now that whole paths are recorded they exit 1 too, and `fetch` still writes the files.

| Option | Why not |
|---|---|
| `run` puts every new file by itself | Neighbouring runs fetch their results into the same directory. Those would enter this job, and its appended rows would come back twice. A large file is not whole when it appears. |
| Name every new file at `wait` and `fetch` | Most are lists of ids, logs and other members' results. |
| Log each failed look, as removals are | That takes a lock and several system calls on a path that models poll at every step. |

The first note was a write to a shared table of 4,096 last names, with no lock. A failed `access` took 0.75 to 0.80 µs in a job, against 0.48 to 0.56 µs outside one.
[stale-versions](../stale-versions.md) has what replaced it.

## Beyond a fix

- After `submit` has returned, the submitter's machine may be off, and no node can reach its files. The job's run is then the same, bit for bit, whether or not
  the file is made. So nothing at the sites can tell the two apart. Only a command that runs where the directory is can.
- A program that lists a directory has named no file. Every Python program lists its own, so that is no sign of wanting one. `run` still names the new file.

**Tests.** `tests/cli/test_late_inputs.py`.

**For users.** `wait` and `fetch` now exit 1 for a completed job that looked in vain for a file which you had made by then.
