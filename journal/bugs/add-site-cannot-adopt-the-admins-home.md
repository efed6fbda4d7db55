# `add-site --dir` cannot take over a site that runs from the admin's own home, and blames another `apply` that does not exist

**Fixed.** `test_a_site_that_has_run_from_the_admins_home_is_told_to_move_out` shows it.

Kind: broken promise
Rank: 3
Area: Operators
Promise: `docs/adding-sites.md`, "For one that was set up by hand, give its home as `--dir`" (AS1, AS2)
Trigger: `towline init --site a=...` and `towline up` in one home, and later `towline add-site a --here --dir THAT_HOME`, which `apply` demands before an upgrade.
Expected: The site is taken over, or the refusal says how to move its data to a home of its own.
Got: Always "another `add-site` or `apply` is changing ...: try again once it ends". Without `--dir` it says "Address already in use". If the operator then runs `towline down` and repeats that, it exits 0 with an empty deployment: "there are no jobs", and `fetch 1` fails. The old data is still in the admin's home, which nothing says.
Cause: `add_site` in `admin/adding.py` holds `one_change_at_a_time` on the admin's home, and `main` in `admin/at_site.py` takes the same lock for the site's. By reading, `copy_site` would then refuse the authority's key.
Repeats: 2 of 2. It does not depend on timing.
Control: Passes if the site runs from an exported home.
Made by: no fix
Found by: a model testing the operator's tools

**Fix.** Before it installs anything, `install` refuses a directory that has the authority's key. It also refuses to begin a new home for a site whose coordinator or store has data in the admin's. Both refusals give the steps that move the site to a home of its own. Those were run, and an earlier result was fetched afterwards.

Taking the home over in place was rejected, by reading. Its `deployment.toml` would be both the edit and the file that runs, so taking an edit back would overwrite the admin's work.

**Cost.** The move is done by hand, with the daemons down. The folders of a trial run in the admin's home must be removed before that site gets a new, empty home.
