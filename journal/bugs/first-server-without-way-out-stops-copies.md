# A dealing server with no route to its gateways stopped all copies to its site

**Fixed.** Found by a model testing the stores' bulk data. Every pull failed with the other site's name, the cut was given up, and the job ran from its start.

**Cause.** The first server that answers deals out a site's copies. It reached no holder, and its error was taken for the site's verdict.

**Fix.** A server that reaches no gateway asks up to four others of its site whether they do (`store/server/way_out.py`). If one does, it declines to deal, and only that answer leads a caller to the next dealer.
The same mistake was in three more places. A read through that server was repeated at it for ever, two such targets made a dealer give up a sound source, and a cut that was written there could never be copied. It now refuses all of those.

**Why it asks the others.** Without that, every server would refuse cuts while a site's gateways are down, when the site must go on storing them.

**Tests.** `test_servers_without_a_way_out_leave_copies_reads_and_cuts_to_the_one_that_has` and the next.
