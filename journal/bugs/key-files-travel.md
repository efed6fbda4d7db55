# key-files-travel

Found by a model reviewing the manual's caveats. A private key among the inputs was sent to other sites.

**Cause.** Only folders such as `.ssh` were known.

**Fix.** A small file that holds a private key's header and body is refused unless `--bring` names it. Names do not count, since `*.key` is a usual model input.

**Test.** `tests/end_to_end/test_submitters_files.py`.
