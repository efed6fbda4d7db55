# A process reads a log or a status file that a rank at another site keeps writing, and that one `read` does not return until the next checkpoint

**Open.** `tests/known_issues/cases/read-of-growing-log-never-returns/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: docs/files.md, "The first read of an input, or of what another node wrote, takes a round trip"
Trigger: A job spans two sites that are 40 ms apart, with no fault. Rank 0 appends 200 short lines a second to a log of a few KiB. A process at the other site reads it once with a buffer of 128 KiB, as `cat`, `grep` and Python do. 100 lines a second do the same, and so does a status file of 4 KiB that is rewritten in place every 10 ms.
Expected: The read returns within a few round trips, with what the log held at some moment.
Got: It returns only when the writer stops, here after 17 s, in the pause of the next checkpoint. A rank that polls such a file makes one read for each checkpoint, and holds up all who wait for it. Nothing is reported.
Cause: src/towline/pilot/files/coherence/content.py:88, `bring`, returns only when nothing of the range is missing, and native/files/data.c:23 then needs the file's version to be unchanged. Each write that arrives during a fetch makes a part of the range missing again, or takes it away from that fetch. So a read can end only if the writer is silent for a whole round trip. With a write every 50 ms it took 0.5 s. Seen.
Repeats: 4 of 4
Control: The log stands still. The read takes 0.3 s.
Fix: A read needs only the changes that came before it began. Cut it to the size that the file had then, and accept fetched bytes that are later than asked for, as a mapping does, since `early_bytes.py` already keeps the order. `mmap`, `exec`, `SEEK_DATA` and the first writable mapping wait in the same `bring`. Files up to 1 KiB are spared only in jobs of at most eight nodes.
Found by: a model testing files
