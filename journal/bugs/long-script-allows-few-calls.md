# A job submits one script of 42 kB for each of 100 members, and fails at the 44th call

Found by a model testing work under stress.

**Trigger.** `for member in $(seq 100); do sbatch member.sh $member; done`, where `member.sh` is longer than 32 KiB. It is the only script, and takes
6 kB when compressed.

**Result.** "the job has submitted as much as one may, in 43 calls. Submit an array". That does not name the script's size, and the caller has failed
half way through its ensemble.

**Cause.** Each call is compressed against the first, but zlib looks back only 32 KiB.

**Fix.** A call whose script equals that of one of the last eight names the call that holds it. Comparing with all earlier calls would cost the square
of their number. The jobs' specs must still fit 24 MiB together.

**Test.** `tests/batch/test_calls.py`.
