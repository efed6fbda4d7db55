# A sender waits for its send queue to empty before it closes or goes on, and that never happens while the reader has not yet read

**Open.** `tests/known_issues/cases/sender-that-waits-for-empty-queue-hangs/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 3
Promise: docs/unchanged.md, "Towline runs the binary or script that runs under mpiexec today", and the list in docs/tcp.md, "Differences from the kernel's TCP", which lacks this one.
Trigger: The sender polls the ioctl SIOCOUTQ until it gives 0. The reader reads only after that, as when it waits for a message from the sender first. No move is needed.
Expected: As under the kernel's TCP, the count is 0 as soon as the reader's side holds the bytes.
Got: It stays at 2,304 for 1,000 bytes, until they are read.
Cause: The connection is a Unix socket, for which that ioctl gives the memory of all unread bytes. Nothing in native/fabric/tcp/ stands in for it. This was seen.
Repeats: 2 of 2
Control: With TOWLINE_REAL_TCP=1 the count is 0.
Fix: Answer 0 to SIOCOUTQ and SIOCOUTQNSD on these sockets. Three more differences were seen once each, and the list lacks them too. After the reader's shutdown(SHUT_RD), the sender gets EPIPE, where TCP takes its bytes. `recv` with MSG_TRUNC copies the bytes that it should discard, and fails with EFAULT if it is given no buffer. `select` ignores SO_RCVLOWAT.
Found by: a model testing public reports and outside services
