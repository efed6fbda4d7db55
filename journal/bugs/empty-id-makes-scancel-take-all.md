# An empty id makes scancel take all jobs

**Fixed.** A model testing the clients found it. `scancel --me "$id"` with an unset variable cancelled every job of the user.

An empty word gave no ids, and no ids beside a filter mean all jobs. An operand that has no id is now refused. The finder knew Slurm's refusal from memory, and it was not compared with a real one.

Test: `tests/client/test_workflow_queue.py`, `test_an_empty_id_cancels_nothing`.
