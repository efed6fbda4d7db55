# A centre retires the Python that a site was installed with, and `add-site` and `apply` call the site `unchanged` while no pilot can start and cron's command is gone

**Fixed.** `test_a_site_is_not_current_once_its_release_has_been_installed_anew` shows it.

Kind: hang
Rank: 3
Area: Operators
Promise: `docs/adding-sites.md`: `add-site` installs and starts a site and can be run again, and the site's `towline` command suits cron (AS1, AS3).
Trigger: The site's Python is removed, as when a module is retired. The operator runs `towline add-site` again with another `--python`, and then `towline apply`.
Expected: The daemons restart from the new installation, and the home's `towline` leads to it.
Got: Both exit 0 and say "a: unchanged". Jobs stay queued with "pilot never ran: a proxy exited". The home's `towline` dangles, so the manual's crontab line fails in silence, and the site stays down after a reboot.
Cause: `install` (`admin/installing.py`) finds no working `bin/python`, deletes the folder from which the daemons run, and fills another. `_Site._update` (`admin/at_site.py`) sees the same release and settings, so it neither calls `_link_command` nor restarts anything. While the old Python still exists, a new `--python` is recorded but has no effect, so the site cannot be moved beforehand either.
Repeats: 2 of 2
Control: All works if the old Python stays.
Made by: no fix
Found by: a model testing the operator's side

**Fix.** A site whose `towline` leads to another folder of the same release does not have its settings in effect. So it is linked anew and restarted, with every check of a restart. A new `--python` still has no effect while the old one works.
