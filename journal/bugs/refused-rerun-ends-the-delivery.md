# A rerun that is refused ends the failed job's delivery for good, so its waiting files never arrive

**Fixed.** `test_only_a_rerun_that_is_made_ends_a_failed_jobs_delivery` shows it.

Kind: broken promise
Rank: 3
Area: Delivery
Promise: `docs/delivery.md`, "A failed or cancelled job's files come as they stood", and "delivery is tried again" (D2, D6)
Trigger: A failed job has a file that cannot be delivered yet. `towline rerun` is refused, since a store is down. The store returns, and the destination is mended.
Expected: The refused request has changed nothing, and the file arrives.
Got: The file never arrives, and no rerun exists that would bring it. `history` says "the delivery has been given up", and the refusal does not. `fetch` still gives the file.
Cause: `UserRequests._rerun` in `coordinator/state/user_requests.py` applies `DeliveryGivenUp` before `Submissions.submit`, which can refuse at once or later. `_note_rerun` applies it again when the rerun is made, though not to named jobs that are left out as descendants.
Repeats: 2 of 2, and 1 of 1 under 1d6c495b.
Control: With the same outage and no rerun, the file arrives.
Made by: no fix
Found by: a model checking a record of load under faults

**Fix.** The pending submission carries the jobs that were named, and their deliveries are given up in the commit that makes the rerun.

**Cost.** None.
