# A job that follows branches of two different branches silently got their common ancestor's rows twice

**Fixed.** `test_a_follower_of_branches_of_branches_gets_each_ancestors_lines_once` shows it. The model that made [the fix for siblings](follower-of-branches-doubles-spin-up-rows.md) noted it, and a model running down such leads showed it.

**Cause.** A branch's append recorded only how much its parent had made, and was compared only with its siblings'.

**Fix.** It also records how much each earlier ancestor had made, from the checkpoints that the branches in between started from. Two jobs share their lines up to where the first of them left their nearest common ancestor (`store/tree_branches.py`). That one rule also covers siblings, a parent, and a grandparent.

If a branch in between has been removed, its checkpoint is gone. The follower then fails and names the file, unless the bounds that are known settle it, or the file is a script's log. That [turned sound followers away](follower-of-cousins-fails-for-spin-ups-file.md) at first.

| Option | Why not |
|---|---|
| Fail every follower of cousins | It would fail those whose common ancestor appended nothing. |
| Keep each ancestor's checkpoint while a descendant exists | It holds whole images for a few sizes. |
| Compare the starts of the two appends | Rows that both have really written would be lost. |

**Cost.** A follower reads one listing for each generation of a branch.

**For users.** A job that followed branches of different branches got their common ancestor's rows twice.
