# The checker and a cancelled delivery

`test_files_are_delivered_once_and_from_counted_work_through_faults` failed once in a full run: a job read `completed` while its destination lacked twelve files. One of the campaign's faults had cancelled it
when its program had ended and the destination's store server was down. `docs/delivery.md` says that `cancel` then completes a job as it is, and the status said that not all files were delivered. `fetch` gave them all.
So the product kept its word, and the checker did not know that rule.

The checker now excuses missing files only if a cancel came before the job read `completed`, and its status says that files are missing. Working files may then outlast the job's end, but they must still be cleared up, as
after a slow end. That is looser than before. The record that failed passes with it.

A model that wrote none of this read the first version, and found that it also excused a file with wrong bytes. Now only an absent file is excused, or the first version of one that the program changes later.
The record has nothing to compare such a first version with, apart from its size. [A further reader](second-reading-since-1f2d0dd5.md) has passed that.

In the same record, one round logged "no site has a whole copy" while the job ran. Its checkpoint had been replaced and collected meanwhile: see [the later check](../proof-since-1f2d0dd5.md).
