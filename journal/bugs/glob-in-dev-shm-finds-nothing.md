# A pattern in /dev/shm finds none of the cell's files

**Fixed.** A model testing cells found it. A node's first rank gathered `/dev/shm/part_*.txt`, found nothing, and the job completed with a sum of 0.

In a job with several whole cells, each name in `/dev/shm` gets its cell's host name added on the way in, and nothing took that off on the way out. So a listing showed
`part_0.txt@rank-0`, which no pattern with an ending matches, and a pattern without one matched other cells' files too.

A listing now shows the cell's own names without the ending, and leaves out those of other cells. The function lies beside the one that adds the ending, so both ask the same question
of whether this job has such names. If a file has the plain name already, such as a person's, calls reach that file, so the listing shows the name once.

Taking the cells' names back was rejected, since it fails every program whose first rank on each node stages a table. A first draft took any name with `@rank-` in it for a cell's,
and so would have hidden a program's own `log@rank-3.txt`. The ending must be a number that ends the name.

A process that is restored from `27477069` keeps its old library and its old listing. `/proc/PID/fd` and `/proc/PID/maps` still show the real name, which the process can open.

Test: `tests/end_to_end/test_cells.py`, `test_a_listing_of_dev_shm_has_the_cells_own_files_under_their_names`. It has a job whose sharing was not foreseen, and two cells on one real node.
