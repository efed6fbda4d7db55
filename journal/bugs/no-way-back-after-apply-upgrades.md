# The admin backs up, upgrades with `towline apply` and goes back by restoring the backup, after which `apply` is refused for good and cron still starts the later release

**Open.** `tests/known_issues/cases/no-way-back-after-apply-upgrades/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: docs/operations.md, on upgrading: "Install the new one where `towline add-site` ran, and run `towline apply`. Back up first if you may want to go back."
Trigger: Back up, upgrade with `apply`, install the earlier release again, and follow the steps under "Restoring". Then apply any edit.
Expected: The deployment is back at the earlier release, and can be changed as before.
Got: Started with the earlier `towline`, the daemons serve the backup. But `apply` exits 1 with "a runs a later release, whose data this one cannot open: install that here", which is false on both counts. The site's own `towline`, which the manual gives for cron and systemd, is still the later release. So step 5 of the restore with that command, or the next reboot, upgrades the site again with no hold. No page says how to go back.
Cause: admin/rollout.py:67 goes by the site's `applied.json`, which is in no backup and is never compared with the daemons that run. Nothing points the link `towline` back, though admin/at_site.py keeps the earlier release's folder. Seen, also with deaa6be6 itself on three sites with etcd.
Repeats: 3 of 3
Control: The backup is restored with no upgrade between, and `apply` works.
Fix: Refuse only if the stored data or the running daemons are of a later release, or put `applied.json` and the link into the backup's and the restore's steps. The refusal is made by the earlier release, so for going back to deaa6be6 only the manual can help. It should name the link and `applied.json`.
Found by: a model testing the operator's tools
