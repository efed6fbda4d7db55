# One of two sites is down when an agent's new address is applied, and `towline apply` saves no job, exits 0 with no warning, and the other site's jobs lose their work

**Fixed.**

Kind: loss of work that had not counted
Rank: 3
Area: Operators
Promise: `docs/adding-sites.md`: for new addresses, `apply` "first saves and holds the jobs whose pilots will not last", and it starts daemons that are down (AS5, AS8).
Trigger: b's daemons are down, as after a reboot. A job runs in a queue's pilot at a. The edit gives a's agent a new address.
Expected: `apply` starts b and then saves the job, as it does for an upgrade. Or it refuses without `--no-hold`.
Got: It prints only "b: restarted" and "a: restarted", and exits 0. The pilot is lost, and the job goes back to its last checkpoint.
Cause: `Rollout._save_jobs` (`admin/rollout.py`) does nothing, and says nothing, if too few stores were in reach before the change. Only an upgrade calls `_start_as_before`.
Repeats: 2 of 2
Control: The job keeps its work if b runs.
Made by: no fix. The one for `apply-drops-work-in-silence` misses it.
Found by: a model testing the operator's side

**Fix.** If jobs can be saved only with sites that are down, `apply` first starts those with the file that they have. That includes a site whose queue's pilots have outlasted its daemons.
If too few stores are in reach even so, and a job would lose its pilot, the edit is refused without `--no-hold`. If no coordinator can answer, it goes on and says that no job is saved, since the edit may be the repair.

**Test.** `test_a_site_that_is_down_is_started_to_save_the_jobs_or_else_the_edit_is_refused` in `tests/install/test_apply.py`.
