# A witness's full disk kept `remove` from freeing it

Found by a model testing storage and the control plane. Somebody else filled the file system of the second site's store. The removal could not be mirrored there, no
collection runs before it is, and so nothing was ever freed.

**Cause.** The mirror had no room set aside. The lone coordinator's own file had none either.

**Fix.** Both have a ballast file: 4 MB, or a quarter of the database up to 256 MB. A commit that finds the disk full first restarts SQLite's log, which reuses its room, and then
gives the ballast up in growing steps. It is made again once the disk has room. Letting the collection skip a full witness would delete data whose removal may be undone.

**Limits.** Any commit may use the ballast, not only a removal, since commits are mirrored in order. Submissions are refused meanwhile, so little else grows.

**Test.** `tests/store/test_ballast.py`.
