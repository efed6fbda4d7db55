# A dataset's file was at one site whose store had no room for it, and the submission was refused though two other sites had room

Found by a model testing the stores, also at 1d6c495b. `submit` exited 1 with "the dataset era could not be stored".

**Cause.** The holder wrote only to its own store, and no room was asked for.

**Fix.** Such files take the way of every upload (`write_at_any_site` in `client/sending.py`): the holder writes to each site in turn, and if all are full, room is made.

**Cost.** The client does not know the pieces of a large file, so it asks room for all of one, even if a store has a part of it.

**Test.** `test_a_datasets_file_goes_to_other_sites_...` in `tests/client/test_sending.py`.
