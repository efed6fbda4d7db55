# Tests of the stores and of datasets that were changed

| Test | Before | Now, and why |
|---|---|---|
| `test_a_name_counts_at_each_path` | The second site's folder did not exist. | It holds a copy, since a missing folder is now refused first. The assertion is the same. |
| `test_what_cannot_be_right_is_refused_and_the_doctor_says_so_too` | Expected the refusal "is empty at every site". | Expects the refusal that names the empty folder and its site. |
| `test_a_file_system_that_hangs_is_out_of_reach_until_it_answers` | | Its stand-in for the network also has a site. The assertions are the same. |
| `test_the_source_reads_a_root_once_at_any_rate` | The second site read under 5% of the new bytes. | It reads 100% to 105% of them. The old assertion asked for a copy to count unread. |
| `test_what_nodes_fetch_is_read_back_once_by_their_servers_and_not_written`, renamed | The servers read under 5 of 100 chunks. | They read 100 to 105, for the same reason. |
| `test_the_only_copy_outlasts_reads_that_fail` | One chunk was reported unreadable, since the confirmation read none. | Every chunk that has a file is. |

A model that did not write these changes found them as strict. In the two tests of bytes read, the requirement changed on purpose, with the same tolerance.
