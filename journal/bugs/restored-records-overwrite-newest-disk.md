# A halted lone coordinator overwrote the newest disk that it had asked for

Found by a model that tried other shapes of fixed bugs. After a restore the coordinator halted, and was restarted once. The newer folders were put back, and it logged
"this disk was at revision 31; catching up to 24".

**Cause.** Copies are ranked by their newest proven term, and a halted term is proven like any other.

**Fix.** As [for replicas](replicas-erase-the-disks-put-back.md), halted records give way to a copy that has got further. A halted coordinator reads each mirror before it writes it afresh,
and ends its term if that one has more.

**Option.** Leaving halted terms unproven would not do. The first is proven before anybody knows, and `accept-loss` needs a proven one.

**A failed try.** A mirror that came back during the term was first missed when its revision happened to equal the halted one's, since an update checks nothing else.

**Test.** `test_records_that_have_halted_give_way_to_the_newest_disk_...` in `tests/coordinator/test_whose_records.py`.
