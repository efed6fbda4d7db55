# One store server's disk fails its reads but takes writes, and copies go to it again and again while `submit` hangs and no checkpoint counts

**Open.** `tests/known_issues/cases/failing-reads-make-copies-loop/` shows it.

Kind: hang
Rank: 1
Area: Stores
Promise: `docs/storage.md`: a site goes on with its other servers, and `towline sites` names each fault. `docs/promises.md`: at worst, a submission is refused after `2 × lease_s`.
Trigger: Two sites have two servers each. One server gets EIO for reads below its `chunks`, while its writes and its index work.
Expected: The site's other server takes the copies.
Got: Neither `submit` nor `checkpoint` returns, and the job's reason is "the store at west keeps losing what is copied to it". In a longer run, 348 MB of data caused 30.8 GB of traffic between the sites in 150 s, and took 4.6 GB at west. `sites` often names no fault. With one server a site, `submit` hangs too instead of being refused. With three sites, a job at the failing one counted nothing and a submission for it was refused, though two sites were well (one run). All recovers once reads work.
Cause: Each new copy is now read back, but only a read that hangs makes a server unfit (`Medium.require_writable`). After a read error, `Roots._bring_here` pulls the chunk to the same server five times, and the coordinator then tries again. Each arrival counts as progress (`Replication.note_arrivals`), which by reading is why no time limit ends it.
Repeats: 3 of 3.
Control: With sound reads, both commands return within 2 s.
Avoid: Stop the server whose reads fail.
Made by: 50838008, "Count no copy until its server has read it back". The release passes the case, since it counts the unreadable copy.
Found by: a model testing the stores
