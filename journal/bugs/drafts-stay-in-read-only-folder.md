# Drafts stayed in a folder that the job had write-protected

Found by a model testing the clients. A full-size `.towline-*` was left after a successful `run`.

**Cause.** Drafts were needed until the record was saved, and by then the folder had its final mode.

**Fix.** The ledger needs no drafts, so each goes as soon as its file is done. Folders that a fetch opens for writing are
recorded, and closed again after a kill too.

**Test.** `test_no_draft_is_left_...` in `tests/client/test_fetching_again.py`.
