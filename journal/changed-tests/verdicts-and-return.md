# Tests that changed with the narrower verdicts and the order of return

| Test | Change | Why |
|---|---|---|
| `pilot/test_success_after_mpi_init.py`, `test_a_script_with_steps_cannot_give_the_text_itself` | It is now `test_a_script_may_give_the_text_after_its_only_step`. Two of its three scripts pass. The old log's copy still fails, and so do three new unsound scripts. | [The rule was taken back](../verdicts-in-doubt.md) for one step. |
| `cli/test_success_files.py`, the trace of a submitted script | The job still fails, and the message now names the trace. | The same. |
| `end_to_end/test_stale_names.py`, Perl's `<in/*>` | The row now has a file of the user's. Another job's file has two new tests: a note if the two were unordered, and a failure if the writer had ended before the submission. | The same page. |
| `client/test_pins.py`, `client/test_workflow_queue.py` | A module's name, and one more field of a stub. | No assertion changed. |
| `known_issues/cases/poll-after-fetches-in-order-fails-legs` | Removed. | It is fixed, and has a test in `end_to_end/test_stand_ins.py`. |
| `end_to_end/test_installed_programs.py`, the plug-in that was left behind | Its search for the output `21` leaves out the words `job 21`. | It failed whenever its job had that id. |
