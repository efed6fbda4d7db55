# A chain stopped when a version came a second time

**Found by** a model testing new fixes.

**How it showed.** The legs set a file to winter, summer, winter and summer with `cp -p`. The fourth found the third's file "in the way".

**Cause.** A claim on a version was named after its path, size and time, and was never released.

**Fix.** A claim also names the content, and is released just before that content gets the name again. The old link stays as a note for slow side
jobs. Naming the claim after `st_ctime_ns` was rejected, since a `chmod` would let two rivals each hold one.

The test showed a second fault, which the first had hidden. With two contents of one size and time, a leg that had changed the file was taken for one
that had left it alone, and nothing was written. Its content is now compared with the input's.

**Test.** `test_a_chain_goes_on_when_a_version_returns_with_its_size_and_time` in `tests/store/test_delivery_seals.py`.
