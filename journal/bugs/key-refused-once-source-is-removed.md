# A repeat was refused once a job that it needed was removed

Found by a model testing the clients. The second `submit --key K --input-from 1:f` said "you have no job 1".

**Cause.** The client looked the needed jobs up before it sent the key.

**Fix.** A keyed spec carries a hash of `needs` and `input_from` as they were written. A repeat must have the same hash, and the jobs that can still
be found must be among those first needed, so a name that now means a newer job is refused. With an unused key the look-up's refusal stands.

**Tried and rejected.** Comparing the words alone: after the source is run again, `--input-from spinup:*` is other work under the same words.

**Test.** `tests/cli/test_keys.py`, `test_a_repeat_needs_neither_its_sources_nor_a_store`.
