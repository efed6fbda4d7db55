# A new node_path opens the neighbours' files

**Fixed.** A model testing the operator's tools found it. After `apply` gave a site another `node_path`, its running pilots kept their folders, and one user's job could read another's working directory there.

The fence sealed only the paths in the present file. Agents and proxies now note their site's `node_path` in the home when they start, and every noted one stays closed. The note has the setting's text and not the folder,
since a path with a variable would otherwise add a note for each pilot. Sealing only the proxy's own folder was not enough: a new pilot on the same node or file system sees the old pilots' folders too.

By reading, a root of users' folders that is taken out of `deliver_roots` or `writable` is opened in the same way. That was not tried, and is not changed: the admin has then said that Towline no longer manages it.

Test: `tests/fence/test_plan.py`, `test_a_former_node_path_stays_closed`.
