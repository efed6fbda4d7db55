# A rerun's rows were appended after those of the try that it repeats

Found by a model testing the clients.

**Cause.** Only whole files knew of `rerun_of`. The ledger took the first try's rows for another run's.

**Fix.** All tries of a job share the first one's entry in the ledger. The inputs' root must match too, since every temporary deployment has a job 1.

**Not chosen.** Copying the entry: a second rerun of the first try would then add again what the first rerun had added. And setting a shared table aside when a
rerun's row differs, as is done for a resumed job: one member's rerun would take all other members' rows out of the table. Such a row is added, with a note.

**Test.** `tests/client/test_appending.py`, `test_a_reruns_lines_take_the_place_of_its_first_trys`.
