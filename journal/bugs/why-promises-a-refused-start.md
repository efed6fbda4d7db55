# Under a coordinator of `7f5d46f`, `why` promised a start that newer pilots refused

A model testing upgrades saw it, and another reproduced it: five answers of six said "It should start in about 1 s", while every launch was refused.

**Cause.** That coordinator names the pilot's reason only while the job rests. Its text cannot be changed, but its story has the reason.

**Fix.** The client adds that line if it is the story's last. A client of `7f5d46f` shows it only in `history`.

**Test.** `test_why_names_the_older_side_...` in `tests/cli/test_keys.py`.
