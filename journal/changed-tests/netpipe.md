# NetPIPE's test waits for progress

`test_netpipe_finds_every_message_intact` gave the last incarnation 90 s for up to 26 sizes of 1,000 round trips each. That timed the machine: it took 24 s at a load of 50 on 32 cores, and ran out in each of four runs at loads from 60 to 110, with no message lost.

Each size must now end within those 90 s, as its line in `np.out` shows. The workload, the three restarts and all assertions are unchanged, and a hang still fails it in the same time.

A second reader found that the old test timed the machine, and that the new one is looser only about slowness, up to the suite's 600 s.
