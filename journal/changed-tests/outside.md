# Changed tests of keys, software and paths

Judged against `eda2cb8` by a model that had not written the changes, except for the last row.

| Test | Change | Verdict |
|---|---|---|
| `cli/test_keys.py`, a file beside the script | Split by whether the job has ended | Stricter for new names and listings. An unread file may change once the job has ended, on purpose. |
| The same, code that stays in place | Waits for the job, and has three more kinds of file | As strict. A job that has not run yet reads the edited file, as a new one would. |
| The same, two tests of older coordinators | Deleted | Right: those are refused now. |
| `end_to_end/test_libraries.py`, programs below `TOWLINE_WRITABLE` | The site's needs `--site-software` | As strict, for the new rule. |
| `end_to_end/test_submitters_files.py`, `files/test_refusals.py`, `files/test_sharing.py` | Expect a failure in the place of a remark | Stricter for new jobs. Nothing tested the note of an earlier release's job, which was lost; `upgrade/test_dropped_writes.py` now does. |
| `programs/test_software.py`, a command in a comment | `mcookie` for `tr`, which now always travels | As strict. |
| `cli/test_paths.py` | A late file gives status 1; markers are gone; a true log must pass | As strict or stricter. |
| `end_to_end/test_sites.py`, a shared input | The limits of 60 and 120 MiB grow by the spare commands' 12 MiB, once and twice | As strict. The fullest site stored 67 MiB against 72, and 65 were sent against 144. A second copy would add 40 MiB to a store. The limit on sending misses one extra transfer, as it did before. |
| `programs/test_software.py`, a fixed `DT_RPATH` | The site has other libraries from the start; a `before` step had put them there | Changed by this judge, since that write now fails the job. Both assertions are kept. |
