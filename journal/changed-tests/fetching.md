# Tests that changed when a fetch stopped replacing other jobs' results

The rule is now that a fetch replaces only a version from which the job's own descends, that only `run` removes files, and that it never removes a delivered one.

| Test | It asserted | It now asserts |
|---|---|---|
| `cli/test_paths.py`: `test_a_fetch_replaces_earlier_results_but_sets_the_users_files_aside`, now `test_a_fetch_sets_the_users_files_and_another_jobs_results_aside` | An unrelated job's result `a` is gone. That is the loss. | The same files, and `a.yours` with that result |
| `test_earlier_results_do_not_pile_up`, now `test_earlier_results_are_kept_and_do_not_nest` | Repeated `run --output results` leaves one file for each member. | The exact list of files: one for each member and run, and still no `results` inside `results` |
| `test_a_members_folder_does_not_depend_on_the_jobs_that_are_fetched_with_it` | A member that was submitted again with other values replaces the first one's result. | It goes to `job-ID` with a note, the first result stays, and a `rerun` does take the folder. |
| `cli/test_names.py`: `test_a_lone_member_goes_to_its_folder_though_a_job_was_fetched_to_the_top`, now `..._goes_to_a_folder_...` | The same replacement | The member goes to `job-4`, and not to the top. All three earlier results stay. |
| `cli/test_writes.py`: `test_fetch_brings_them_back_once_and_keeps_the_users_edits` | `fetch` removes `2/old` below `--writes`. | That file stays, as the manual says. |
| `end_to_end/test_delivery.py`: `test_run_removes_a_delivered_file_only_once_no_leg_can_need_it`, now `test_run_leaves_a_delivered_file_that_a_later_leg_has_renamed_and_reads` | The delivered `hist.1` is removed. | It stays. |
| `test_run_clears_up_only_what_the_legs_have_removed_and_not_made_again`, now `test_run_applies_the_legs_removals_but_not_to_what_was_delivered` | Delivered files that a leg removed are gone. | They all stay, also the one that the last leg removed, and a removed file that was not delivered goes. |

These keep their assertions:

- Six tests in `client/test_fetching.py` and `test_fetching_again.py` let one job's file replace another's in order to test something else, such as modes or a broken download. Their second job now follows the first (`Tree.had`).
- `cli/test_run.py`: `test_run_needs_no_coordinator_once_the_files_are_back` hooks the function under its new name.

`client/test_fetching.py`: `test_one_random_directory_after_another_is_fetched_into_the_same_place` also runs with unrelated jobs, and then asserts that no earlier content is lost.
It no longer accepts a refusal where an unrelated job's folder is in the way of a file.
