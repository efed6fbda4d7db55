# A purge takes a running job's old restart file, the job writes that name anew, and it silently completes from a cold start or stays paused

**Fixed.** `test_the_node_and_not_the_program_is_blamed_for_an_input_that_a_purge_took` shows it, with five ways to make the name again.

Kind: wrong answer
Rank: 2
Area: Files
Promise: `docs/deployment.md`, "If a purge by modification time takes a job's old file there, the job restarts"; B17
Trigger: An input `restart` dates from 2001, and `find -mtime +30 -delete` takes the node's copy. Before the next cut the job runs `year=$(cat restart || echo 0); echo $((year + 1)) >restart`, and then renames or removes that file.
Expected: The job restarts, and gives year 101.
Got: It completes in one epoch with year 1, and its output also has the old `restart`, which it had renamed. If the job keeps the name, as with a plain `>restart` or `ln -sf`, it is never restarted. It stays `paused` with "its output cannot be stored: invalid saved files: b'restart' appears twice", and `cancel` and `down` wait for it.
Cause: `_check_names` in `pilot/files/replica/audit.py` only compares the names on the disk with the model's. `Model._link` in `replica/model.py` replaces a child of the same name without a word, so after the job's creation both agree again, and the purged file keeps a link to that name. A creation over a name that the model has could raise `blame_removal`.
Repeats: 3 of 3, and 6 of 6 for the pause
Control: With a new input, the job gives 101.
Made by: no fix. dcf56211 missed this shape, and took the warning against such a disk out of the manual.
Found by: a model testing recent fixes

**Fix.** A process can only make a name that the disk lacks. If the model still has it, the file went unseen, and the job restarts as for any other purged file. A rename onto the name was found already, since the replaced file is then missing among the unlinked ones.

**Cost.** One look in a dictionary for each new name.

**For users.** If `node_path` is purged by modification time, a job could take a purged input for absent and complete, as from a cold start.
