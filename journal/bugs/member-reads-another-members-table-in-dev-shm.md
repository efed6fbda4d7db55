# A member works with another member's table in /dev/shm

**Fixed.** A model testing cells found it. Two members each staged a table under one name, and ran on one real node. The second found the first one's, used it, and completed.

Any file that the job itself had not made passed for a person's input, though each incarnation's notes lie where the account's other proxies can see them. A name that another job has noted last is now that job's,
and a job that uses it fails with the name and the other job's id. What a job whose proxy has died has left there is removed first. Of two jobs that make a name at once, the later waits up to a second for the other's file.

Once a job has listed `/dev/shm` on a node, only opening or changing such a file fails it there, and not a look at its status. Otherwise `ls -l /dev/shm` would fail a sound job.

Putting the job into every name was rejected. It hides the files of one-cell jobs from static programs, needs renaming at each branch, and old and new C would disagree within a restored job.
The cost is that two members with one fixed name on one node fail clearly, and do not each get their own. Each use of an existing name also lists the other jobs' notes.

Test: `tests/fabric/test_node_names.py`.
