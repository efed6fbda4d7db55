# A site sets `network = "psm3"`, and every node fails Towline's check with "the provider crashed", so all jobs use TCP

**Open.** `tests/known_issues/cases/psm3-never-passes-its-check/` shows it.

Kind: broken promise
Rank: 3
Area: Network
Promise: docs/networks.md, "ranks send over the site's libfabric where that works", and its table of providers, which has `psm3` for "Intel's Ethernet adapters"
Trigger: Any job on two nodes of a site with a working psm3. The script needs PSM3_LIBFABRIC to name a folder with a `libfabric.so.1` that has psm3, and exits 2 without it. Debian's has none. `libfabric.so.1` and `libpsm3-fi.so` of Intel MPI 2021.16.2 were used, over the lab's own Ethernet devices.
Expected: `towline sites` and the job's status say psm3.
Got: "tcp: psm3 has failed its check (the provider crashed)", and the job runs over TCP.
Cause: src/towline/pilot/fabric/network/check.py:62 joins two processes of one node, and providers.py:61 demands `PSM3_DEVICES=self,nic`. psm3 reaches no peer behind the same adapter unless loopback is on (libfabric 2.3.1, prov/psm3/psm3/ptl_ips/ips_proto_connect.c:2191), and then aborts (prov/psm3/src/psmx3_av.c:244). Seen in its log.
Repeats: 2 of 2
Control: With `PSM3_NIC_LOOPBACK=1` among the pilot's variables, the check passes and the job completes over psm3.
Known: no. docs/networks.md says only that psm3 has not been tried.
Fix: Set `PSM3_NIC_LOOPBACK=1` for the check. Adding `shm` to PSM3_DEVICES passes too, but then checks no adapter. By reading, psm3 also aborts when a connection to another node times out, so one pair that cannot connect would restart the job, where the page says that it stays on TCP.
Found by: the tester of what runs inside the ranks
