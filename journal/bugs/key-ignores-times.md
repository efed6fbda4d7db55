# A key ignores the times of what a job has read

**Found** by a model: after `touch`, a repeat of `cat ../forcing; date -r ../forcing` was given the old job. So was one that prints a directory's time.

**Open.** A key stands for bytes, for the inputs too, since a checkout or a workflow writes the same files again. The time counts for a file that was only examined, which covers picking the newest of several.
Comparing the time after every `stat` would refuse honest repeats, because Python examines each module that it reads, and a home directory's time changes all day. It would still miss `fstat`.
A fix needs the job to see fixed times, which would break `make`.

**Test.** `tests/known_issues/test_outside.py`.
