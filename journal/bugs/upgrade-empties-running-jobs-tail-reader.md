# After an upgrade, a running job's reader behind `tail -f` leaves an empty file

**No bug.** A model testing the operator's tools reported it. Under `deaa6be6` a script ran `tail -f log | python3 summary.py &`, and the reader wrote its file once its input had ended.
After an upgrade in the middle of the job, the reader was killed at the script's end, and its file was empty.

A queue leaves the same empty file, since it kills both at the script's end. The old rule let any reader live on, and so ran watchdogs' actions in sound jobs. It is not brought back for old jobs.
