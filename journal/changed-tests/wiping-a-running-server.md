# Wiping the folder of a running server

`tests/store/test_copies.py::test_damage_is_found_and_repaired[wiped while running]` failed once under load, inside its own `shutil.rmtree`.
The server had noticed that its index was gone, had opened its folder again, and had removed an empty directory that `rmtree` was about to remove. The server did nothing wrong.

The test now renames the folder, and then removes it. The server still loses everything while it runs, and every assertion is the same. What the test no longer meets by chance is a folder that is half deleted.
A lost `chunks` folder and a lost index each have tests of their own in `tests/store/test_disk_errors.py`.
