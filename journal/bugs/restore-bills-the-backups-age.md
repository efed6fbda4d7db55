# A restore billed the backup's pilots and jobs for the backup's whole age

Found by a model testing the operator's tools. A pilot of 12 s was billed for two minutes, which closed its site. The cause, the fix and the test are in
[restore-bills-pilots-twice](restore-bills-pilots-twice.md). The finder's case now bills it 14 s.
