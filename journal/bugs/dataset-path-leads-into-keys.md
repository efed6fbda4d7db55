# A link in the place of a dataset gave the account's keys to every user

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** Somebody who could write above a dataset replaced it by a link to `.ssh`. A job then printed the key.

**Cause.** The test for keys saw only the path below the top. A top was refused if it held a private place, but not if it lay in one. A user's folder
of `deliver_roots` was trusted in the same way, for writing.

**Fix.** The whole real path of a dataset, a destination and each delivered file is judged by the list that the fence uses. A link from outside may
not lead into the account's home or Towline's. A folder there that the admin names is still allowed.

**Test.** `test_a_link_in_the_place_of_a_dataset_leads_to_nothing_private` in `tests/store/test_datasets.py`, and
`test_a_link_at_a_users_root_leads_no_delivery_to_a_private_place` in `tests/store/test_delivery_hangs.py`.
