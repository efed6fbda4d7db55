# A marker behind a link inside the directory was never seen

Found by a model testing `--checkpoint files`. With `RESTART` a link to `segment-3/restart`, no set ever counted.

**Cause.** Links were followed only to targets outside the working directory, and only those that existed at the first look.

**Fix.** `LinkedNames` follows links inside too, and looks again when a link or a folder's name has changed, since run scripts often make that link.

**Test.** `tests/files/test_restart_sets.py`, `test_a_marker_is_seen_through_a_link_inside_the_directory_even_a_new_one`.
