# Changed tests of launchers and the success check

Every line that they lost since `a94d4b02` was read.

| Test | Change | Verdict |
|---|---|---|
| `pilot/test_launcher_flags.py`, `end_to_end/test_batch_scripts.py` | Refusals of what is now obeyed gave way to other refusals. | As strict |
| `pilot/test_random_scripts.py` | Two nodes, and more kinds of line | Stricter |
| `pilot/test_step_slots.py` | Rewritten for cores and nodes | Follows the new arguments. The new cases were not compared one by one. |
| `pilot/test_steps.py` | The kill from outside now comes from outside, and a step's own has a test. A cut may hold the count of steps, under 50 bytes. | As strict |
| `known_issues/test_steps.py` | Two fixed issues left it. | Right |
| `pilot/test_success_after_mpi_init.py` | Rewritten for the new rule | Stricter against a false success. Weaker for sound jobs without MPI, several of which now fail: see [the bug](../bugs/success-check-doubts-serial-model.md). |
