# Tests of the stores and of datasets that were changed

| Test | Before | Now, and why |
|---|---|---|
| `test_a_name_counts_at_each_path` | The second site's folder did not exist. | It holds a copy, since a missing folder is now refused first. The assertion is the same. |
| `test_what_cannot_be_right_is_refused_and_the_doctor_says_so_too` | Expected the refusal "is empty at every site". | Expects the refusal that names the empty folder and its site. |
| `test_a_file_system_that_hangs_is_out_of_reach_until_it_answers` | | Its stand-in for the network also has a site. The assertions are the same. |
