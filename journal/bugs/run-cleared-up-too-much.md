# `run` removed the user's inputs at the end of a chain that delivers

Fixed, and never released. It came with the fix of [run-undoes-a-later-legs-delivery](run-undoes-a-later-legs-delivery.md).

**What happened.** A leg other than the last removed or renamed one file that matches `--deliver`. When the chain had ended, `run` removed every file of the submitted directory that
this leg had started with and that had not changed since: the script, the inputs and the earlier legs' history, of which the stores may have had no copy. It exited with 0.

**Cause.** `run` puts such a removal off until no leg can need the file. It then took the file, and each of its parents that the leg's output lacked, as gone with all that they held.
But the submitted directory is no entry of an output, nor is any above it. The test of that step looked only at the names that began with `h` or `p`.

There was a second loss behind the first. The removal was carried out even if a later leg had made the file again with the same content, as by renaming it back.

**How it was found.** By ten small chains that rotate, remove and remake files, with a listing of the whole directory after each. I was looking for the second loss, and at first took
the missing script for a fault in my test.

**Fix.** `Chain` remembers the paths whose removal was put off, and forgets each that a later leg makes or changes. The last step is planned over those paths and their parents alone, so it cannot touch any other file.
