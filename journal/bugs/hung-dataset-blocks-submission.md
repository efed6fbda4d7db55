# A dataset on a hung mount made `submit` hang

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** One of three sites' mounts did not answer. `submit` printed nothing, for as long as that lasted.

**Cause.** A survey waited for the file system with no limit, and the client for as long as the server lived.

**Fix.** A survey that has made no progress for a lease puts its site out of reach, by name. [The design](../hung-reads-and-site-files.md) has the
rest.

**Test.** `test_a_survey_that_hangs_names_its_place_and_holds_up_no_other` in `tests/store/test_datasets.py`.
