# A private folder was delivered open to all

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** A folder of mode 700 arrived with mode 755.

**Cause.** Folders were made with the server's umask alone.

**Fix.** A new folder gets the mode that it has in the job, plus the owner's bits. The folder of drafts is private too. A folder that exists already
keeps its mode, even if the job changes its own later.

**Test.** `test_new_folders_get_their_modes_and_drafts_are_private` in `tests/store/test_delivery_meddling.py`.
