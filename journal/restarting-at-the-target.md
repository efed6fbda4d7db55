# Where members restart after a storm

**Problem.** Eight notices at a site with storage for 4.5 cuts cost about 600 member-seconds, where 240 is the least ([the scenes](intake.md#what-each-fault-costs)).
Figures are from real processes at a load of 35 to 90, one run each, unless marked.

The members waited for slots at their own site. Its one server then sent each image twice, as a copy and as a restore. Three restores that began together took 35 s, beside the copies that others waited for.

| Option | Member-seconds | |
|---|---|---|
| As found | 554 | |
| Serve a server's reads in order | 430 to 480, by arithmetic | Not built. The card still carries every image twice. |
| **Restart where the copy goes** | **372, 381** | Chosen (`scheduler/aiming.py`). |

It applies only while the site's storage, at three passes a move, is slower than its links, and other jobs wait for copies from it. A job's own site stays the first choice otherwise, since its copy can then take any free link.
In simulation nothing else changed: the main job's timetable took 568 s against 569, `ensemble` 32.12 h against 32.13, `modest_io` 37.7 against 37.6, and both heavy traces the same (two to four seeds).

## A link that an outage made slow

With the site also cut off for 25 s, one run cost 740. Afterwards all six copies took one link, beside an idle one. A copy stands still for seconds before its site is seen to be out of reach,
and those reports lower its link's estimate. That cause is read from the code, and a test shows it. The estimates are now put back when the site goes out of reach. The next run cost 564, or 1.4 times the least, and used both links.

## A source that flaps

Cut off for 4 s of every 10, four members with 18 s of work each cost 145 and 157, or 1.7 and 1.8 times the least. Earlier runs cost up to 2.1. Each gives its cut up after waiting for as long as that is worth.

**Wrong guess.** They do so in the first second of an outage, which looked hasty. A build that sat out short outages redid nothing, but cost 192 and 211, so it was dropped.
Too little gets through between two outages. Each one ends the fetches under way, the gateways go through a third site for 5 s after the link is back, and in one run the leader changed twice.

## A site that goes for good

It costs 586, or 2.2 times the least, which leaves out `patience_s`. Each of five members redoes 20 s from before the fault, waits out 90 s, and starts again in 3 to 7.
With the default wait nothing can cost less than 550, or 2.04 times. **The target of 2 is missed,** and only a shorter wait would meet it. That wait is promised to users, so it was left.

All nine cases of the review of failures passed at `9cb9740b`, once each.
