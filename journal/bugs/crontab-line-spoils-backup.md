# The crontab line started the daemons in the middle of a backup

Found by a model following up leads on the coordinator, the stores and the operator's procedures. Jobs ran on, and the checkpoints that the
copied records named were collected before the copy reached them.

**Cause.** `down` left nothing that a later `up` heeded.

**Fix.** Both procedures use `down --stay`, after which only `up --resume` starts that host's daemons, even after a reboot. The mark is on
`down`'s side, so that crontab lines and units which exist already obey it. `up --foreground` waits instead of failing, since systemd gives
up on a unit that keeps exiting. A step to edit each crontab was the other way, but is easy to leave undone.

**Test.** `test_after_down_stay_...` in `tests/cli/test_backup.py`.
The finder's case also passes with these steps and the unchanged crontab line of `7f5d46f`.

**Why a plain `down` cannot serve.** In the old steps, cron's `up` and the operator's are the same command, and nothing tells when the copy has ended.

| Option | Why it lost |
|---|---|
| Ignore an `up` whose stderr is `/dev/null`, or that cron runs | A script that runs `down`, the copy and `up` from cron would leave the deployment down, in silence. |
| Keep for a while all that was stored at the last `down` | The length of the copy is unknown. The records and the indexes would still be copied while they change, and name other data. |
| Look for processes that read the stores | A copy may run on another host, or pause between files. |
