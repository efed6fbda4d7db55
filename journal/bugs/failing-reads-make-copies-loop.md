# One store server's disk fails its reads but takes writes, and copies go to it again and again while `submit` hangs and no checkpoint counts

**Found by** a model testing the stores. Two sites have two servers each. One server gets EIO for reads below its `chunks`, while its writes and its index work. Neither `submit` nor `checkpoint` returns, and the job's reason is "the store at west keeps losing what is copied to it". In a longer run, 348 MB of data caused 30.8 GB of traffic between the sites in 150 s, and took 4.6 GB at west. `sites` often names no fault. With one server a site, `submit` hangs too instead of being refused. With three sites, a job at the failing one counted nothing and a submission for it was refused, though two sites were well (one run). All recovers once reads work. It was made by 50838008, "Count no copy until its server has read it back". The release passes the case, since it counts the unreadable copy..

**Cause.** Each new copy is now read back, but only a read that hangs makes a server unfit (`Medium.require_writable`). After a read error, `Roots._bring_here` pulls the chunk to the same server five times, and the coordinator then tries again. Each arrival counts as progress (`Replication.note_arrivals`), which by reading is why no time limit ends it.

**Fix.** After a chunk could not be read, or was damaged, the server writes a small file and reads it back. While that fails, it reports itself unfit and refuses new chunks, so they go to the site's other servers or to another site.

Calling a server unfit for any unreadable chunk was considered. One bad sector would then keep out the very copy that replaces it.

**Cost.** One small write and read for each probe while reads fail.

**Test.** `tests/store/test_disk_errors.py`, `test_a_server_that_cannot_read_what_it_writes_takes_no_copies_until_it_can`.
