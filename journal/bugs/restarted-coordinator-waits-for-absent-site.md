# A restarted lone coordinator waits for a site that is down

Open. It is what [two voters](../two-voters.md) leave of [the wait for every witness](restarted-coordinator-waits-for-every-witness.md).

With sites a, b and c, a promise must go on while c is cut off, so only a and b have it. If a then comes back with older disks while b is away, a and c
hold exactly what they would had it never been made. So a start without b would risk it, and the same goes for c. With two sites there is nobody else to ask.

The same wait is left where there are no voters: one server at the other site, or two whose agent shares a host with one of them.
Commands name the servers that are awaited, and starting them with empty paths ends the wait.
