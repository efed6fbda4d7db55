# A rank posts its receives and computes while the data come, and on the libfabric carrier the job fails for memory that it does not need on TCP

Found by the tester of what runs inside the ranks. 16 ranks on 8 nodes with a provider. Rank 0 posts an MPI_Irecv of 16 MB for each other
rank into its own array, makes no MPI call for some seconds, and then waits. It needs 262 MiB, and the job has `--memory-per-rank 400M`.
"failed: rank 0 ran out of memory: it uses 457 MiB of 400 asked for". The excess is up to 16 MB for each sender on another node, so up to 2
GB with 128 links, and it is never given back.

**Cause.** The polling thread copied each packet into the rank's pool and delivered none, with no bound but each sender's credit.

**Fix.** Once it holds 2 MB it delivers, as it does while a window is open. Data then go to the posted buffers, and early messages fall
under the usual limits. To stop receiving was rejected: the senders' slots, which serve their other peers too, would be tied up, and the
rank's own sends would stall.

**Test.** `tests/network/test_carrier.py`, `test_data_for_a_posted_receive_take_no_memory_of_their_own`.

**Cost.** A cut's drain still holds whatever is in flight.
