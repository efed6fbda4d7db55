# Changed tests of paged trees, idle files and /dev/shm

A model that wrote none of the changes read each line that these tests lost or changed since `a94d4b02`.

| Test | Change | Verdict |
|---|---|---|
| `files/test_pieces.py`, a damaged part | Reads through `join` and `Pages` | Weaker: the records now lie behind zlib's checksum, so the damage hardly reached them. A new test damages pages of directories, files and shares before they are compressed. |
| `files/test_pieces.py`, a missing part | `join` for `combine` | As strict. |
| `files/test_refusals.py`, the limit on files | 2,000,000 for 750,000 | Right, but the old limit, which jobs of earlier releases keep, had lost its test. `test_many_files.py` now has one. |
| `files/test_small_disk.py`, `test_unseen_names.py` | Imports | As strict. |
| `files/test_catching_up.py` | Its stand-ins follow the cutter | As strict: no assertion changed. |
| `files/test_shared_memory.py` | Six more uses | Stricter. |
| `store/test_trees.py` | The unknown version is 4 | As strict. |
| `fuzz/decoders.py` | `saved_files` reads the former parts, and `pages_of_files` is new | As strict. |
| `files/test_incremental_cuts.py`, an unseen change | It was new, and allowed 22 cuts | It held a [bug](../bugs/audit-in-turns-lost-a-change.md) in place. Its replacement allows one cut. |

## With the tree of relays

- `test_the_hub_never_grants_clashing_tokens_and_leaves_nobody_waiting` moved to `test_relay.py`. It has the same assertions, over trees of random shapes, and also checks drops.
- `test_so_is_one_of_a_log_that_another_node_writes_without_notice` hung once. A claimed write was still unsent, and applying it found the raw read and failed the job before the test's cut had settled.
  The test now flushes each write, and asserts that the claim exists.

## With purges as the node's fault

`test_a_purge_of_an_unchanged_file_stops_the_next_cut` expected the job to fail, which was [the bug](../bugs/purge-by-age-takes-running-jobs-input.md). It still demands that the cut is refused, and now that the
incarnation is broken off with the file's name, and that the job does not fail.
The same goes for `rm` and `mv` in `test_a_change_of_names_from_outside`.

## A second reader's verdicts on the last two sections

- The purge and `test_a_change_of_names_from_outside` are stricter. They now check the words of the break or failure, and the fixture still fails a test that leaves a failure behind. For `mv`, "was" became "removed".
  The old ones were wrong, since a node's fault must not fail a job.
- The log that another node writes is as strict: the same refusal, and one more assertion. The order in which the write arrives after the read is no longer met by chance, and no assertion covered it.
