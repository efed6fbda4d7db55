# An upgrade of three coordinators is interrupted once two sites have started, and `towline apply` then refuses each time while the whole service stays down

**Fixed.** `test_an_upgrade_goes_on_without_a_hold_once_two_of_three_replicas_have_the_new_release` shows it.

Kind: hang: all jobs stop
Rank: 2
Area: Operators
Promise: `docs/adding-sites.md`: after an interruption, `apply` "goes on from where the sites are" (AS8).
Trigger: Three sites each have a coordinator. `apply` has held the jobs, stopped all sites and started two with the new release, and then gets Ctrl-C. By reading, a lost ssh connection or a failed start at the third site does the same.
Expected: The next `apply` starts the third site, and releases the jobs.
Got: Each `apply` exits 1 with "the jobs could not be saved, so no site has been upgraded", which is false. No command is answered. It offers `--no-hold` with the warning that jobs go back to their newest checkpoints, though all are saved already.
Cause: `Rollout._hold_all_jobs` (`admin/rollout.py`) holds again if `_can_save_with` finds two of three replicas running. But replicas that have stopped together wait for the third, and `_start_as_before` skips that site since it is stopped for the upgrade. It also picks the release to hold with by `max` of two hashes, so it may use the old one against new daemons.
Repeats: 2 of 2
Control: It goes on if the interruption comes while the first site starts.
Made by: the fix for `next-upgrade-holds-no-job`, by reading
Found by: a model testing the operator's side

**Fix.** After an interruption only sites that run the release of the stopped ones count as able to save jobs, and only that release is used to hold them.
