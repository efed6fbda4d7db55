# A fetch at 10 Gbit/s

**Problem.** A fetch reaches 80% of a 1 Gbit/s link, but at 10 Gbit/s it reached only 38 to 46% of the disk's limit. The load on the machine
was blamed. An idle machine of 8 cores gave the same. All runs below are from that machine: six members, 2.1 GB sent and 3.6 GB written.

| Tried | Seconds | What it showed |
|---|---|---|
| As it was | 7.41, 7.44, 7.46 | A steady 380 MB/s, with a third of the cores idle |
| Writing whole chunks with `O_DIRECT` | 7.33, 7.50, 7.79 | No gain, although half of the client's CPU had gone on zeroing fresh pages of the cache |
| That, with a round trip of 1 ms in place of 20 | 7.42 | Not a window |
| Links ten times as fast | 7.75 | Not the client's link |
| Reading the disk with `dd` | 1.7 GB/s | Not the stores' reads |
| **The sites' uplinks at 2 GB/s** | 6.16, 6.45, 6.57 | The benchmark had left them at the tests' default of 400 MB/s, and out of its limit |
| That, and `O_DIRECT` | 5.15, 5.60, 5.64 | 15% less time, by itself |

A time that no change moves is a rate limit, and should have sent us to the set-up first. The profile was true, and was not the cause.

With the benchmark mended, the client's writes through the page cache do matter. Direct writes reach 58 to 72% of the limit, which is still
under 80%. The limit itself varied from 3.0 to 4.0 s between runs. They were left out: users fetch onto NFS, Lustre and tmpfs, where direct
writes are refused or slow, so they would need a probe and a second path, for a command that is off the critical path.

## What the cores do

A later run on such a machine took 5.0 s, against 1.7 for the link. The client used 9.1 core-seconds in the kernel and 2.2 in Python, the stores and
gateways 11.9, and the emulated links 3.6. That is over 3 s of all eight cores, and the command takes 0.5 s to start. So one small machine that plays every
part cannot show 80%, whatever the client does.
