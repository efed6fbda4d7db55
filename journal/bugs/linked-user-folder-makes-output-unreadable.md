# Output behind a linked `{user}` folder could not be read

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** With the root `/scratch/{user}` and a link at `/scratch/ada`, files were delivered and dropped, and then every read said that they
had been moved.

**Cause.** A write resolved the user's own root, and a read only its parent.

**Fix.** A read also resolves the links in that parent. Since anyone might make such a link, it reads behind one only below a folder that has a
`.towline-delivery`. Addresses have not changed, so files that were dropped earlier are readable again.

**Test.** `test_only_destinations_are_read_behind_a_linked_folder_of_a_user` in `tests/store/test_delivery_meddling.py`.
