# `put` misses the place where the job has a file, or that file's other names

Found by models testing the clients.

**How it showed.** A file named by its real path in a linked folder, or in a folder of `--writes`, went to the top of the job's directory. The put of a link left its target old, and that of a hard link the other names. The job read the old text, and completed.

**Cause,** as the code then stood. `places_of` knew only the input directory, and `Destination` replaced one name.

**Fix.** The client reads which folders travel with the job (`client/put_places.py`), and records a file's real names in the put. The lead keeps as one file those that are one in the job too.

At first a fetch then took the put target for the job's change, and replaced the user's link, as a model that tried to break the fix found. `test_a_link_that_was_put_stays_a_link_when_the_job_is_fetched` covers that. Filled templates [came later](branch-template-misses-links-target.md).

Deciding on links in the client was rejected, since the job may have turned one since its last checkpoint.

**Test.** `test_a_file_that_is_named_by_its_real_path_keeps_its_place` and `test_names_that_are_one_file_for_the_user_and_the_job_stay_so` in `tests/end_to_end/test_put.py`.

**Cost.** A branch, and the put of an outside file or one with hard links, read the list of the job's inputs.

**For users.** `put` now gives a file in a linked folder or a folder of `--writes` its own path (`--to .` sends it to the top): check jobs into which you put such a file, or a link.
