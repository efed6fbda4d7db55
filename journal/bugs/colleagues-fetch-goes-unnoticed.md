# A job's rows came twice when a colleague had fetched it first

**Seen** with two sets of records and one directory, each time with exit status 0:

| After the colleague's fetch | The submitter's fetch left |
|---|---|
| `sed -i` on a later line of the log | `head row Mine row` |
| `towline rerun` | Both tries' rows |

**Cause.** A fetch without the receipt marked the file with one extended attribute for each job, after it had appended. Anything that gives the file a new inode drops such marks. They named one try and not
the submission. A kill could fall before the mark, ext4 has room for only some 85 of them, and many network file systems have none, which the manual admitted. Three more ways led to the same result: a repeat under
`--key` wrote a fresh receipt on any machine, a receipt for job 1 passed for that of every deployment's job 1, and two accounts' fetches did not take turns, since each locked a file in its own home.

**Options.**

| Option | Result |
|---|---|
| Search the file for the rows, only in order to ask | It misses another try's rows, and asks whenever the owner has written an equal line. |
| Always keep a ledger in the directory | It would show in every user's listings, for a case that few meet. |
| One random stamp on the directory | Chosen. Its size is fixed, it outlasts edits of the file, and it is set before the append. |

**Fix.** A fetch without the receipt gives the directory a new stamp, and receipts from before that stamp prove nothing. That asks more often than it must, since the colleague may have fetched another job. An outdated
receipt still shows who the submitter is, so that fetch does not stamp again. Otherwise two accounts would go on making each other ask. Where there are no attributes, the stamp is a file. Receipts name their
deployment, a repeat gets none, and fetches take turns by a lock on the directory. That lock holds on one machine; between machines, the stamp and the file's size are checked again just before the append.

**Test.** `tests/client/test_other_records.py`.
