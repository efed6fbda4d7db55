# EC2's quota refuses a whole batch

**Fixed.** A model testing outside services found it, with a stand-in that follows EC2's reference. An ensemble needed more Spot instances than the account's quota, and the pool got one worker, where `deaa6be6` had filled the quota.

Pilots that are due together share one call. After a refusal only `MinCount` was lowered, but a quota is judged by `MaxCount`. A call that meets any of four errors of quota is now halved until it is taken, and only the pilots that are left are refused.
Such an error no longer puts its place last. Another instance type is still tried, since it may have a quota of its own. No real EC2 was asked, and the fix is harmless if the stand-in is wrong.

Test: `tests/site/test_ec2.py`, `test_a_call_beyond_the_quota_is_halved_until_the_quota_is_full`.
