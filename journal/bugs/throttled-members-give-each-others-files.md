# With `%1`, `--input-from` takes the files of earlier members from each later one too

Found by a model that tried to break the fixes. It came with the fix that lets members under `%1` follow each other.

**How it showed.** An analysis takes `out.*` from members 1 to 3 into `m{from}`, and finds member 1's file in all three folders.

**Cause.** Each member's output also holds what it got from the member before.

**Fix.** A member does not give a file that another member made and that it left alone, if that member's files go to a folder of their own.

**Test.** `tests/store/test_following.py`: `test_a_member_does_not_give_the_files_of_one_that_has_its_own_folder`.
