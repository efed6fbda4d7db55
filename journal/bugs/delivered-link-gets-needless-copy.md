# A delivered link leaves a needless `.yours`

Found by earlier testing, and listed as a known issue of `1d6c495b`.

**How it showed.** Under `run --deliver out:SITE:$PWD`, the link `out/latest` left a second copy of its target as `out/latest.yours`.

**Cause.** A link is delivered as the file that it leads to. The write-back wanted the link at that name, and took the file for the user's.

**Fix.** At a delivery's place, a file that equals the link's target gives way to the link. One that differs is still set aside. A link to a
folder is not covered.

**Cost.** That file is read once.

**Test.** `tests/client/test_marks.py`: `test_a_links_delivered_copy_is_set_aside_only_if_it_was_changed`.
`tests/end_to_end/test_delivered_names.py`.
