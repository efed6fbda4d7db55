# A large state left three coordinators with no leader

Found by a model testing stress and the scheduler. With 1,000 queued members of two program sizes, or 150,000 ended jobs, each new leader
was deposed before it had loaded, for ever.

**Cause.** The state was built in the event loop, so the leader could not tell its peers that it led, and they give it 1.5 s.

**Fix.** The state and the checksum are built in a thread. Other work can block the loop too, such as a first plan, so each replica also
notes how long its own work has kept it silent, and tells the others. For ten minutes they then give a silent leader twice that. Only time
with work in it counts: a plain doubling after each lost term would slow the failovers after any freeze. The packing of one shape on one
node, which was most of the load, is cached.

**Test.** `test_a_leader_can_answer_its_peers_...` and `test_replicas_that_each_fall_silent_...` in `tests/coordinator/etcd/test_room.py`.
