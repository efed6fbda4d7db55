# A full store could not free a pack of which little was needed

A test of [output-never-displaces-older-checkpoint](output-never-displaces-older-checkpoint.md) failed on a loaded machine. The older checkpoint had been
given up, but its 30 MB stayed, and the output waited for over 150 s.

**Cause.** The newest checkpoint shared a few chunks with it. Those must be written again before their pack can go, and that needs room. The collection
did free some, but only after it had tried these packs, and nothing called for another.

**Fix.** A collection first deletes the packs that have nothing left, and then empties the others.

**Open.** With under 4 MiB free and nothing else to delete, such a pack stays. Writing its chunks all the same would pass `quota_bytes` for a moment, which
is promised never to happen, and cannot work on a full disk. Keeping room back for them would turn away jobs that fit today. Neither was tried.

**Test.** `test_a_full_store_empties_a_thin_pack_...` in `tests/store/test_collection.py`, and for what is open `tests/known_issues/test_outages.py`.
