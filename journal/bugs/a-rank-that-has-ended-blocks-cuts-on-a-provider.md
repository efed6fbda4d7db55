# A rank that had ended held every cut on a provider for 20 s

Found by a model testing batch scripts on `tcp;ofi_rxm`. A rank of one step called `exit(3)` as a cut began. The job stood still, and a preemption's notice passed
without a checkpoint. A log of the links showed the dead rank with 1,683 packets sent and none confirmed, and its peer alive.

**Cause.** To settle, the proxy waited for the confirmations of all its ranks. Only a rank that polls can ask for one, or take it in.

Reading that showed a worse case. `MPI_Finalize` does not wait for a peer that has left MPI. If that peer then works on alone, as rank 0 often does, each later cut waits and fails.

**Fix.** Only running ranks are waited for. If a rank has ended with a packet unconfirmed that a living peer may need, the cut is refused at once. That takes an end inside MPI, which
ends the step anyway. Letting such a cut count was rejected, since the packet may be lost.

**Tests.** `test_a_rank_that_works_on_after_its_peers_have_ended_can_be_cut` and the next, in `tests/network/test_carrier.py`. Both set the link's counts, which a race decides in a real run.
