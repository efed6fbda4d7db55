# Another site's users' folders are open to a fenced job

**Fixed.** A model testing the operator's tools found it. Two sites shared a file system, and a job at one read another user's folder in the other's `writable`, and a running job's files below the other's `node_path`, which had a variable in it.

The fence took `deliver_roots` from all sites, but these two settings only from its own. It now takes both from all sites. The same path may be another file system here, so they give way where this site lists the very same folder, as a shared root of deliveries does.
A user can still read their own folder of the other site, as before.

Test: `tests/fence/test_plan.py`, `test_another_sites_folders_of_users_and_pilots_are_closed_unless_this_site_lists_them`.
