# One hung read of an index stopped a site's checkpoints, unnamed

**Fixed.** Found by a model testing the stores' bulk data. With all reads of one server's folder hanging, no checkpoint counted at its site, and `towline sites` showed nothing.

**Cause.** A server timed its commits and its chunks' reads, but not its index's queries. So it said that it was well, and each confirmation waited for it.

**Fix.** A query that makes no progress for 2 s makes the server hung, and after 5 s those that wait for it fail, as do writes. That also frees their threads.
Progress is SQLite's own call after every 2,000 steps, so a long scan is not called hung. The integrity check gives no such sign in older SQLite and holds up no request, so it is not timed.
The thread's processor time and its count of reads were considered as signs that cost nothing. A blocked read may poll, and not every kernel has the count.

**Tests.** `test_a_server_whose_index_hangs_says_so_and_its_site_goes_on` and the next.
