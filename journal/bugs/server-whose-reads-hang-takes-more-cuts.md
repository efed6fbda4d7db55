# A server whose reads hung went on taking parts of cuts

**Fixed.** Found by a model testing the stores' bulk data. After `towline sites` had called the server hung it took 14 to 20 more chunks, and a sound job was stopped because its cuts could not be copied.

**Cause.** The server refused writes only once a trial read had failed, and one that hangs never fails. So all rested on each node's own news, which it forgets after half a lease.

**Fix.** While a read hangs, a request that brings or claims chunks waits for a trial read of a new file. It is refused once that has taken 5 s, and four times as long as recent reads. A trial that ends well lifts the refusal at once, since one file on tape may hang alone.
Only the trial's read is timed. Timing its write too would have every server of a site with slow disks refuse in a storm.

**Left as it is.** A server that has not yet met a hung read takes one more write, whose read-back then reveals the hang. A submission whose chunks land there in those seconds is still refused, and can be repeated.

**Test.** `test_a_server_whose_reads_hang_takes_no_chunks_until_they_work`.
