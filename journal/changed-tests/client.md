# Changed tests of fetching, cells and standard input

Each line that these tests have lost or changed since `eda2cb8` was read by someone who did not write the change.

| Test | Change | Verdict |
|---|---|---|
| `test_runs_in_several_directories_add_equal_lines_to_one_table_at_once`, `test_a_lost_table_that_runs_in_several_directories_made_...` | With no table at submission, they fetch with `--append`. | As strict. A new test checks that a plain fetch asks. |
| `test_a_lost_record_repeats_no_line` | Split in two: a changed file asks, and a file that is just the job's needs no record. | Stricter. It loses each kind of record in turn, and checks that nothing changed. |
| `test_the_same_line_from_a_plain_run_is_not_taken_for_the_jobs` | Three cases in the place of one | Stricter |
| `test_with_no_room_for_the_ledger_...`, `test_the_lines_that_an_older_release_recorded_...`, `test_a_rerun_takes_the_place_of_a_try_that_run_brought_back` | They pass `--append` where there is no proof. | As strict: the same bytes are expected. |
| `test_a_reruns_lines_take_the_place_of_its_first_trys` | The case that expected both tries' rows is gone. | Right, since it expected the bug. Its place is taken by a test of three orders. |
| `test_a_table_that_was_only_away_for_one_fetch_gets_no_line_twice` | The other jobs now ask. | As strict |
| `test_jobs_that_share_a_table_which_is_deleted_now_and_then` | Deleted, for `test_rows_at_random.py` | Weaker: that model excuses rows which came once and were deleted. Restored in the form "no row twice, and none missing unless its fetch asked". 300 seeds pass. |
| `submitted` in `test_fetching.py` | Lost `assert inputs.paths` | Harmless: it only checked the set-up. |
| Three tests of loops in `tests/cli/test_jobs.py` | A job gets the rest of the list, and the note is gone. | As strict. Each still checks every job's exact input, and that the loop goes on. |
| Tests of cells in `test_job_files.py`, `test_jobs.py` and `test_needs.py` | Values with signs need `:text`. The 20 ways to source a template are gone. | Stricter, since every template now refuses such a value. |
| The four known issues | Replaced by `test_shared_tables.py` and `test_rewording.py` | As strict. Two now expect a refusal that changes nothing, and try its remedy. |
