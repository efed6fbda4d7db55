# writable-file-comes-back-empty

Found by a model running the known bugs. An open file below `TOWLINE_WRITABLE` came back empty.

**Cause.** Content was saved only for readable files of up to 16 MiB, and any file of that name passed for the right one.

**Fix.** Content of up to 1 GiB travels, copied once for each node. A restore uses the very same file if it is there. It sets another of that name aside, and is refused if the file is missing and could not travel.

Refusing every such restore would have failed jobs that only keep a log there. Reading large files after the ranks are released would be quicker, but could save a mixture of two states.

**Test.** `tests/image/test_shared_places.py`.
