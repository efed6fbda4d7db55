# `wait` or `run` is going on during an upgrade, and waits "for a coordinator to answer" for ever, though its job completes

**Open.** `tests/known_issues/cases/wait-hangs-after-upgrade/` shows it.

Kind: hang
Rank: 3
Area: Upgrade
Promise: O16 and B13: clients refuse another release, with the cause and the remedy.
Trigger: The documented upgrade, while a user's `wait` or `run` follows a job.
Expected: It exits, or says that the release has changed, as a new command does.
Got: It says only "waiting for a coordinator to answer". `run` brings no files back, and a script around either stands still.
Cause: `find_leader` in `net/leader.py` raises `OtherRelease` only if `patience_s` is set, and these commands wait with none.
Repeats: 2 of 2, and once with the `run` of `1d6c495b`
Control: After a restart with the same release, `wait` exits 0.
Avoid: After an upgrade, stop such commands, and `wait` and `fetch` with the new release.
Made by: no fix
Found by: a model testing upgrades and restores
