# A linked subfolder stopped a delivery with no word of the link

**Found by** a model testing what public reports describe.

**How it showed.** The reason was "Not a directory", although `cd` worked there.

**Cause.** Links below the destination are not followed, and the kernel's error was shown as it was.

**Fix.** The reason names the link, and says to put a folder in its place.

**Test.** `test_what_lies_in_place_of_a_folder_is_named` in `tests/store/test_delivery_meddling.py`.
