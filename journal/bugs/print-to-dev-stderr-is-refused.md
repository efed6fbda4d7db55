# A script that prints to `/dev/stderr` was refused under cron

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** `submit` asked for `--writes /dev/stderr` whenever its own output went to a file.

**Cause.** The path was resolved in the submitting process, where it leads to that file.

**Fix.** Resolving stops at `/dev/std*`, `/dev/fd` and `/proc`, for reads too.

**Test.** `tests/programs/test_outside_paths.py`.
