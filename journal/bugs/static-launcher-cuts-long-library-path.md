# A brought static launcher starts its program under an LD_LIBRARY_PATH of over 4 KB, and the program silently runs on another library

**Fixed.** No release had this bug.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/software.md`, a job finds its programs and libraries as you have them; B11, B13
Trigger: At a site, a static launcher in a folder of `--bring` starts a dynamically linked program there. `LD_LIBRARY_PATH` is longer than 4,096 bytes, as with some dozens of Spack's modules, and a wanted library's folder comes after that point.
Expected: The program gets that library, as it does without Towline.
Got: It gets the one on its run path, and the job completes with another result. With no other such library it cannot start.
Cause: `BroughtStart` in `pilot/files/tracing/brought_starts.py` reads variables with `text_at`, which stops after `_PATH_BYTES`.
Repeats: 2 of 2
Control: Passes with a short path.
Made by: 5e54f89c. Release 1d6c495b fails the job with the cause.
Found by: a model testing the newest fixes

**Fix.** Variables and the first argument are read up to Linux's own limit of 128 KiB. The other users of `text_at` read only paths.

**Test.** `test_a_static_launchers_program_gets_its_library_from_the_end_of_a_long_path` in `tests/end_to_end/test_left_behind.py`.
