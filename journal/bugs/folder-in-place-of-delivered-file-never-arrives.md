# A folder in place of a delivered file never arrived

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The job stayed paused with "Not a directory", and no remedy but `cancel`.

**Cause.** The kernel's error was shown as it was, with the path of the file below.

**Fix.** The reason names the obstacle and says to move it, after which the delivery goes on. Towline does not move it, since it never removes a
delivered file.

**Test.** `test_what_lies_in_place_of_a_folder_is_named` in `tests/store/test_delivery_meddling.py`.
