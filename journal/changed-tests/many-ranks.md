# Tests that changed when a cut began to list pages in C

| Test | Change | Why |
|---|---|---|
| `image/test_changed_pages.py`: a sparse mapping of a tebibyte | It adds up the stretches that are given to `list_pages`, where it added up the reads of `pagemap`. The bound is the same twentieth, and the sum must now be above zero. | The C makes those reads, so the old count would always be zero. |
| `image/test_resources.py`: an unknown flag; AMX. `fuzz/decoders.py`: a rank's report | They patch or call the functions by their new names. | Nothing that they check has changed. |
