# `readable` and `writable` were ignored for a delivery root

**Found by** a model testing the operator's tools.

**How it showed.** A site listed `/projects` both as a root and as `readable`. Jobs failed there, with the advice to list it in `readable`.

**Cause.** Of two rules for one path the hiding one held. The same was true of `readable = ["~"]`.

**Fix.** A shared root is not hidden where the site lists that very directory, and `readable` opens the account's home likewise. The
directory that holds users' own folders stays hidden, since an upgrade must not open those.

**Test.** `test_a_shared_root_is_shown_if_the_site_lists_it_and_a_root_of_users_folders_is_not` in `tests/fence/test_plan.py`.
