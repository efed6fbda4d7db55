# A mounted subfolder stopped a delivery with no remedy

**Found by** a model testing what public reports describe.

**How it showed.** The job stayed paused with "Invalid cross-device link".

**Cause.** Drafts lie below `DIR/.towline-delivery`, and cannot be given a name on another file system.

**Fix.** The folder is checked before a draft is written. The reason names it, and says to fetch those files and to choose another `DIR`. The files
are still not delivered there, since that would need drafts outside `.towline-delivery`. A folder that only has a project quota of its own still gives
the kernel's words.

**Test.** `test_a_folder_on_another_file_system_is_named` in `tests/store/test_delivery_meddling.py`.
