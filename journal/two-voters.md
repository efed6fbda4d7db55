# Starting with a witness away

**Problem.** One witness was enough to confirm a change, so a lone coordinator that restarted had to hear every witness. With one of the other site's two
store servers down, no command about jobs was answered ([the bug](bugs/restarted-coordinator-waits-for-every-witness.md)).

Those who confirm a change and those who are heard at a start must overlap. So a start can do without one only if a change needs two.

| Option | Verdict |
|---|---|
| A majority of the other sites' servers and agents | With three sites, one that is cut off leaves three of six, and submissions would stop. |
| Two store servers | The usual other site has only two, so one that is down would stop submissions. |
| Drop an absent witness from the list by a commit | That commit is then on the other witness alone, which may be away at the start. |
| Count daemons at the coordinator's own site | They may share its disk. Their memory cannot be put back, but it is lost in the commonest restart, which is the host's. |
| Count the other site's gateways, which every commit passes | They have no disk, and usually share their hosts with the servers. |
| Go on with one voter when the rest are down, and note that at home | The note is lost with the disk that is in doubt. |
| **Two of the witnesses and their sites' agents; start with all but one** | Chosen. `control/quorum.py` has the rules. |

Hearing every witness is still enough, so no start waits that did not before. The price is on the other side: with one of two servers *and* every agent of
that site down, nothing is confirmed, where one server used to do. Each promise also costs each such agent one more small synced write, which is waited for
only while a witness is slow or away. Where one host's loss would leave a witness alone, the rule is not taken up, since one fault would then stop submissions.

## The traps

`tests/simulation/voters.py` runs the real control store, store servers and marks through 60 rounds of restarts, crashes after a commit, disks that take no
writes, old and empty disks, and edits of the agents and sites. Each rule was then taken out, to see whether the seeds notice.

With all rules, 400 seeds lost none of 23,390 promises. Of their 8,844 proven terms, 1,893 began without a witness.

| Without this rule | First seed that lost a promise, of 150 |
|---|---|
| Two voters have each promise | 13 |
| At most one voter is in doubt | 10 |
| An agent's mark is compared with the records | 10 |
| An emptied agent vouches for nothing | 99 |
| Two voters have a term's number before it is proven. Otherwise two terms can share one, and the longer lost line wins. | 117 |
| An agent with a term as high vouches for nothing; an unproven term gives an agent only its number | None |
| The list of voters changes in two steps; both lists must have a commit meanwhile; no start does without a witness meanwhile | None |

So the rules of the last two rows rest on the argument in `quorum.py`, and on tests that each is applied. Each needs four or more events in one order.

My first version of that simulation noticed only the first three in 60 seeds. It had no crash between a commit and its mirrors, and no voter that could be read but not
written, and most of its absent daemons were no voters. The suite keeps ten seeds and two of the broken rules.

A real agent's mark is separate from its saved state. A standby copies that state from the acting agent only now and then, so it could not vouch with it.

## Three replicas

`two-sound-replicas-never-start` stays open. Let a write reach B and C while A's site is cut off. Whatever notes it is at the sites of B and C. If B's site comes
back with older disks while C's is away, nothing in reach has heard of it. That is the loss of one site's disks, which is promised to be harmless, in
just the case that matters: a site that is slow to return.

Marks would help only where the third replica is down and the rest of its site is up. They would cost every commit a further round trip and sync, since
replicas act on a commit at once, and the simulation has no real etcd to prove it on. It was not built.
