# `{dt(s)}` for the heading `dt (s)` reached the program unfilled

Found by a model that tried to break the fixes. The fix of [f-string-is-filled-from-table](f-string-is-filled-from-table.md) had brought it in.

**Cause.** Headings were compared as lists of words.

**Fix and test.** Those of [heading-with-a-sign-is-not-filled](heading-with-a-sign-is-not-filled.md).
