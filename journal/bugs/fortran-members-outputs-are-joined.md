# Two Fortran members each begin one file anew and reopen it to append, and both complete with their files joined

**Fixed.** `test_fortran_appends_only_from_that_open_on_and_may_end_with_endfile` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: W9
Trigger: Each member runs `open(10, file='diag.txt')`, writes a head and closes it, and then reopens it with `position='append'` for each row.
Expected: The second reads `FAILED`, or the file is the second's alone, as in one directory.
Got: Both read `COMPLETED`, and the file holds both members' heads and rows. A binary file with `access='stream'` is joined too, and so is one that is opened with `position='append'` and rewound.
Cause: `sights.appending` is a set of files, which `Uses.note_reads` fills for a whole batch of records first. So `pilot/files/replica/replica.py` also takes the earlier write at offset 0, through the plain `open`, for an append. With a pause of 3 s before each reopening, the second member fails as it should.
Repeats: 2 of 2. Release 1d6c495b passes.
Control: If the file stays open, the second member reads `FAILED`.
Made by: 59b3d785
Found by: a model testing the newest fixes

**Fix.** The log's records are taken in parts, each up to the next such `open`, so that earlier writes are judged without it. A new file that is opened at its end and then rewound [needed more](rewound-fortran-files-are-joined.md).
