# The user fetches a job and removes it to make room, and the next submission is refused because the quota is used up, though no job is left.

**Found by** the tester of backups, the upgrade and the stores' upkeep. A completed job's output takes over half of the quota. The user fetches it, removes the job, and submits the next with an input of that size. 15 seconds later each site still stores 120 MB, and `submit` exits 1 with "its quota of 200,000,000 bytes is used up". Nothing says that waiting would help.

**Cause.** client/download.py:59 releases its pin only for a job that has not ended, and `remove` leaves pins alone. So the output stays for 120 s after any read of it. Seen, but for the length of that time.

**Fix.** A reader always lets go of its pin.

**Cost.** One more request for each ended job that is read.

**Test.** `tests/client/test_pins.py`.
