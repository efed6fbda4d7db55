# No room was made for a submission

Found by a model testing the core. A submission of 100 MB was refused, although a held job's older checkpoint would have made its room.

**Cause.** The client gave up at the first refusal and withdrew its upload, which ended the shortage before anything else was freed.

**Fix.** A client that finds the sites full weighs its upload, tells the coordinator what it lacks, waits while room is made, and tries once
more. An upload that would not fit in empty stores is still refused without a wait. Any other that cannot fit is now refused only after a
few probes, keeps the stores full meanwhile, and may so cost a job its older checkpoint. `put` and `branch` share the code.

**Test.** `test_an_older_checkpoint_makes_room_for_a_submission` in `tests/cli/test_small_store.py`.
