# A purge takes an old tool that a running job then does without, another member fetches it again, and the job silently completes

**Fixed.** `test_software_that_a_purge_took_is_missed_though_another_member_has_fetched_it_again` in `tests/files/test_purges.py` shows it.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/deployment.md`, "If a purge by modification time takes a job's old file there, the job restarts"; B17
Trigger: A brought tool dates from 2001, and `find -mtime +30 -delete` takes it from the node's cache. A running member then runs `correct || echo raw`. Before its next cut, another member of its array starts on that node and uses the tool.
Expected: The first member restarts, and gives `corrected`.
Got: It completes with `raw`.
Cause: `BundleFiles.find_lost` in `pilot/software/bundles.py` only asks whether the name exists. The members share the bundle's folder, so the second one's `bring` has put the file back. Comparing inodes would show it.
Repeats: 3 of 3
Control: If the other member stays held, the job restarts and is right.
Made by: no fix. dcf56211 missed this shape.
Found by: a model testing recent fixes

A member that finds a file missing now marks every other member on the node that has had it, before it fetches the file. Those restart at their next cut or exit. One proxy owns the cache, so its memory is enough. Comparing inodes was not chosen: a disk may give the new file the number that the purge has just freed. It costs a restart for a member that did not use the file while it was gone, as it did without the neighbour.
