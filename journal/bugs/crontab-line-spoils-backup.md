# The crontab line started the daemons in the middle of a backup

Found by a model following up leads on the coordinator, the stores and the operator's procedures. Jobs ran on, and the checkpoints that the
copied records named were collected before the copy reached them.

**Cause.** `down` left nothing that a later `up` heeded.

**Fix.** Both procedures use `down --stay`, after which only `up --resume` starts that host's daemons, even after a reboot. The mark is on
`down`'s side, so that crontab lines and units which exist already obey it. `up --foreground` waits instead of failing, since systemd gives
up on a unit that keeps exiting. A step to edit each crontab was the other way, but is easy to leave undone.

**Test.** `test_after_down_stay_...` in `tests/cli/test_backup.py`.
