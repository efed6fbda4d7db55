# A full store could not free a pack of which little was needed

A test of [output-never-displaces-older-checkpoint](output-never-displaces-older-checkpoint.md) failed on a loaded machine. The older checkpoint had been
given up, but its 30 MB stayed, and the output waited for over 150 s.

**Cause.** The newest checkpoint shared a few chunks with it. Those must be written again before their pack can go, and that needs room. The collection
did free some, but only after it had tried these packs, and nothing called for another.

**Fix.** A collection first deletes the packs that have nothing left, and then empties the others.

**With no room at all,** the server punches holes where the unneeded chunks lie, and counts the blocks that the file then takes. The table stays, so a lost index would take the holes
for chunks, and drop them once it had hashed them. The file's stamp changes, so the remaining chunks are hashed again.

**Open** for S3, and for file systems without holes, such as NFS before 4.2. Writing the chunks all the same would pass `quota_bytes` for a moment, which
is promised never to happen, and cannot work on a full disk. Keeping room back for them would turn away jobs that fit today. Neither was tried.

**Tests.** `test_a_full_store_...` in `tests/store/test_collection.py`, and for what is open `tests/known_issues/test_outages.py`.
