# `apply` cannot remove the first of a site's two store servers

**Open.** `tests/known_issues/cases/apply-cannot-remove-first-server/` shows it.

Kind: broken promise
Rank: 2
Area: Operators
Avoid: Remove the last server of the list.
Made by: the fix of `two-stores-share-one-path`, whose mark holds the server's number
Found by: a model that tried to break the fixes
