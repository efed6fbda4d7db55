# An edit through a mapping on a tmpfs was overwritten

Found by a model running the known bugs. Such an edit moves neither of the file's times.

**Cause.** A file was not read if its change time was the recorded one.

**Fix.** Every file is compared before it is replaced. The store may no longer have the earlier job, so the record keeps a hash
of each written file. Full chunks are known by their names, so making it reads only the short ones. It costs a read of each file
that a fetch replaces or extends.

**Tried.** Just dropping the short cut would have set aside every small result of an earlier `run --output`, whose store is
gone.

**Test.** `test_an_edit_that_moves_no_time_...` in `tests/client/test_fetching_again.py`.
