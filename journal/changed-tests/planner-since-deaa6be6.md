# The planner's tests that changed since `deaa6be6`

The planner [no longer rations transfers](../ordering-planner.md), so the tests of its admission rules had to go or change.

| Test | It asserted | Now | Why that is as strict |
|---|---|---|---|
| `test_storms.py`, four of six are saved | On storage that shares itself equally, the planner starts only the cuts that can finish | The storage serves the planner's priorities in the order of the real `store/server/ordering.py`. The same four cases and the same count | Real stores now keep an order, and the test joins both ends. A new case has the dearer jobs' notices come later |
| `test_an_uplink_carries_one_restart_at_a_time` | A second restart's copy is ordered only after the first counts | Both are ordered at once, and the second job's reason still names the link | The old rule is the one that was removed. `test_order.py` checks their order |
| `test_a_restart_pauses_a_periodic_copy_…` | The planner cancels the periodic copy | It is not cancelled, and the restart has the higher urgency | Both ends of a link now order copies |
| `test_a_cut_under_notice_stalls_a_copy_only_if_it_must` | A cut under ample notice has a lower urgency, by an estimate | Deleted. `test_order.py` asserts that each is a rescue | No estimate may hold such a cut back |
| `test_bandwidth_is_what_overlapping_transfers_prove_together` | Its last part: four slow finished transfers lower an estimate | That part is replaced by four tests in `test_order.py` | Progress lowers an estimate now, and finished transfers only raise it |
| `test_members_share_the_bad_luck_of_a_risky_site` | With 60 s of notice, the luckiest member loses over half of what the unluckiest does | The same assertion with 8 s of notice. A second test holds the 60 s case to under 500 s | With 60 s a job now runs on until its next pilot starts. Members lost 662 to 716 s, and lose 167 to 390, which is too little for a trade to pay |
| `check_books` | A link's booked bytes add up | A link holds exactly the cuts that name it | The sums are no longer kept |
| The simulator's watch for an idle store | No job under notice waits beside idle storage | None that has slots to go to does | Running on is the new rule. `announced_kills` counts a job that waited too long, and `test_order.py` holds it to zero |
