# A program has read the whole of a small folder outside the job's and keeps it open, and the job cannot be saved

**Fixed.** `test_a_folder_outside_that_has_been_read_to_its_end_stays_so_after_moves` shows it.

Kind: sound job fails
Rank: 2
Area: Checkpoints
Promise: B11; `docs/unchanged.md` excepts only a program that "stops half-way through listing a large directory outside the job's"
Trigger: A program reads a brought or system folder of three names with `readdir`, even to its end, and has not yet closed it at a checkpoint. So it is with a loop that works on each file in turn, and with `nftw`. The node's disk is ext4.
Expected: The job is saved.
Got: `hold` fails with "rank 0 is half-way through listing .../data. Read the whole listing at once", which the program has done. If it stays so, the job fails with "it cannot be checkpointed".
Cause: `on_list` in `native/files/listing.c` sorts outside folders too, and leaves the descriptor at its own `AT_END`, 2^40 + 1. `_directory_offset` in `src/towline/pilot/image/open_files.py` takes that for the file system's position, and on ext4 finds names beyond it.
Repeats: 5 of 5, at a site and on one machine
Control: Passes if the program has closed the folder, or if the folder lies in the input directory.
Made by: no fix. Release 1d6c495b does the same.
Found by: a model testing the newest fixes

**Fix.** The library's own end is kept as it is, since it holds on any node. Its other positions are refused without asking the kernel: by reading, a file system with small offsets would have called them the end.
