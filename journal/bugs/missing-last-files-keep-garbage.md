# Stores keep unneeded chunks for an ended job whose last files are gone

Found by the simulation, in 4 of 400 new seeds: 920097, 920135, 920270 and 920390. Each has a failed job whose last files were destroyed before they counted.
All four pass before the fix of [unmounted-store-deletes-failed-jobs-files](unmounted-store-deletes-failed-jobs-files.md).

**Open, as that fix's price.** Such files stay listed in case their disk comes back, so what is left of them is kept, and a missing manifest may have named any older chunk.
A checkpoint or an output that has counted is treated in the same way, and `towline sites` names the job to remove.

**Narrowed since.** Servers now [remember what a manifest names](../ownership.md), from the moment that one is asked to confirm an output, and ask each other. What is left is a manifest that is destroyed before
any server has read it, as in the test, or together with every index that has.

**The checker was wrong, and is replaced.** It called the surviving part of such files garbage. With one of a site's two disks unmounted for 3,000 s, it said
"b keeps 4 chunks that nothing needs", and once the disk was back the job got its files from three of them. No daemon can tell that disk from a wiped one, so
any system that met the old check would lose the files. The check now treats them as it treats a missing checkpoint, but only if a fault has really destroyed them and
the coordinator has said so. It also fails if an ended job's last files are neither destroyed nor its output.

| Option, judged by reading | Why not |
|---|---|
| Let them go after a time | A timer would delete an only copy. |
| Let them go unless a disk has been replaced | A bucket's 404s and a `chunks` folder that is put back change no disk's identity. A wiped disk would keep the garbage all the same. |
| Spare chunks only at the sites that wrote the files | Three of the four seeds have their garbage there. |

**Tests.** `test_what_is_left_of_missing_last_files_...` in `tests/coordinator/test_storage_upkeep.py`, and for what is open `tests/known_issues/test_outages.py`.
