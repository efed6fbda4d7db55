# A set-group-ID bit was dropped, and hard links to a symbolic link were parted

Found by a model running the known bugs. `chmod 2755` came back as 755, and `ln -P` of a symbolic link as two links.

**Cause.** Both set-ID bits were dropped on purpose, and a stored tree gave a symbolic link no identity.

**Fix.** An output says which symbolic links are one inode, and a fetch links them. A file keeps its set-group-ID bit if the person
who fetches submitted the job, and no input has a set-ID bit. A fetched file belongs to whoever fetches it, so without the first
condition an administrator would lend a group to any user's program. Without the second, a colleague's program among the inputs would
get the user's group. The set-user-ID bit is still dropped: all jobs at a site share one account, and a result should not be able to run
as its owner for others.

**Test.** `test_the_set_group_id_bit_and_hard_links_...` in `tests/cli/test_paths.py`.
