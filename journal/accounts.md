# Counting slot-hours

Usage could have been summed from the stored spans of incarnations. But only 50,000 of those are kept, and they name jobs, which
can be removed. So each incarnation is added to a running total in the commit that marks it gone. That makes it count exactly once
through a failover, with no protocol of its own. Incarnations that still hold slots are added when somebody asks.

A total is kept by user, project, site and UTC day. One record holds a month, so a busy user costs 12 records a year for each project.

A job is charged from its placement until its ranks are known to be dead, since nobody else can have the slots meanwhile. Work that
a restart repeats is charged. Idle slots of a pilot are charged to nobody: `towline sites` shows those.
