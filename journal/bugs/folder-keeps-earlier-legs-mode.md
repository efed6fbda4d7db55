# A folder kept the mode that an earlier leg had given it

**Fixed.** The random chains of `tests/end_to_end/test_users_verbs.py` found it. Leg 1 changed a folder's mode and was fetched. Leg 2 put the first mode back and was not. The fetch of leg 3 left the folder as leg 1 had it.

**Cause.** A folder gets only a change of mode, and the last leg's mode equalled the submitted one. What an earlier fetch had set counted only for the same job.

**Fix.** It also counts for a job that has had that one, or repeats it, unless the user has changed the mode since.

**Test.** `test_a_folder_gets_its_first_mode_back_from_a_later_leg` in `tests/end_to_end/test_whole_chains.py`.
