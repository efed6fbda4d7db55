# Fortran members each open one new file with `position='append'` and rewind it, and their versions are silently joined

Found by a model testing recent fixes. It came with 59b3d785, and was in no release.

**How it showed.** Two unordered members ran `open(10, file='diag.txt', position='append'); rewind(10)` on a file that did not exist yet, and wrote it. Both completed, and the file had both versions.

**Cause.** In an empty file a write after a rewind is at the end too, and gfortran makes the same calls as for a true append.

**Fix.** `native/files/fortran.c` also sees `rewind` and `backspace`. If the file is empty then, its later writes are no appends, until it is opened at its end again. The unit is flushed first, since a member that appends a row and rewinds to read it may have written nothing to the disk yet. [A stream that is written at a given position](fortran-streams-written-from-start-are-joined.md) is still joined.

**Wrong guess.** It seemed to need another of gfortran's private structures. But each statement begins as `open` does, and the runtime's `fnum` gives the descriptor.

**Other options.** Undoing 59b3d785 would again fail all members that append to one table.

**Cost.** Each `rewind` and `backspace` takes three look-ups of a symbol, and five and an `fstat` in a process that has opened a file to append. A loop of `rewind`, `read` and `backspace` took 7.5 µs a turn in a job, 28 µs in a module of Python's, and 2.3 µs outside Towline. A member that rewinds a new table, reads it through and then adds a row now fails beside another. It did already if the table existed, since it has not seen the other's rows.

**Test.** `test_fortran_does_not_append_to_an_empty_file_that_it_has_rewound` in `tests/end_to_end/test_no_rivals.py`.
