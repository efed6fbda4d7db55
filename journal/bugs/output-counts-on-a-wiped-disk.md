# An output counted on the word of a disk that was known to be wiped

Found by a model following up earlier testers' leads. a confirmed an output and lost its disk while b was slow. Ten seconds after the coordinator had noticed,
the output was "durable at a and b".

**Cause.** A site stayed in `Copying.done` for good.

**Fix.** `Replication.distrust` takes it out again when its disk is seen replaced, and calls off a request whose answer may be on the way. It does the same for
a root that an audit finds incomplete, unless the site confirmed it after the audit began. A submission with many roots had set each durable one aside, and now looks at all again.

**Test.** `test_a_sites_word_is_void_once_its_disk_has_been_replaced` in `tests/coordinator/test_storage_upkeep.py`.
