# A site sets `network = "psm3"`, and every node fails Towline's check with "the provider crashed", so all jobs use TCP

Found by the tester of what runs inside the ranks. Any job on two nodes of a site with a working psm3. The script needs PSM3_LIBFABRIC to
name a folder with a `libfabric.so.1` that has psm3, and exits 2 without it. Debian's has none. `libfabric.so.1` and `libpsm3-fi.so` of
Intel MPI 2021.16.2 were used, over the lab's own Ethernet devices. "tcp: psm3 has failed its check (the provider crashed)", and the job
runs over TCP.

**Cause.** The check joins two processes of one node, and psm3 aborts on a peer behind the same adapter unless loopback is on.

**Fix.** The check alone sets `PSM3_NIC_LOOPBACK=1`. Adding `shm` to its devices would pass too, but check no adapter. A job then ran over
the psm3 of Intel MPI 2021.16.2, on the lab's Ethernet devices.

**Test.** `tests/network/test_choice.py`, `test_psm3_is_checked_with_loopback_and_runs_without`.
