# A job of the stand-ins completes on a stale glob, on a test for a removed file, or on a link that now leads elsewhere

Found by a model trying what the journal admits.

**How it showed.** While three jobs waited, the user added `obs/b`, removed `GO_ON`, and pointed the link `forcing` at another year. The jobs ran `cat obs/*`, `test -e GO_ON` and `cat forcing`, saw none of that, and read `COMPLETED`.

**Cause.** `native/files/uses.c` logged only reads of regular files, and vain looks.

**Fix.** A batch script's job also records the inputs that it finds, the links that it follows and the folders that it lists (`Sights`). These are judged against the user and against unordered jobs. [Which names of a listing count](../what-a-listing-was-for.md) is a decision of its own. A first attempt failed sound jobs and was undone, as that page tells. [A remainder](listing-misses-other-jobs-file.md) is open.

**Cost.** In a batch script's job, an `open`, `access`, `chdir` or rewind takes one more system call, and each link on its path another. A use of an input takes three more to log it, at most once in 17 ms for each process. Each cut holds about 12 bytes for each input that was found, and up to 64 KiB of the script. None of this was timed. Other jobs only test a flag.

**Test.** `tests/end_to_end/test_stale_names.py` and `tests/client/test_listings.py`.

**For users.** If you added or removed files, or changed links, while jobs of the stand-ins waited or ran, check the results of those that used globs, tests or those links.
