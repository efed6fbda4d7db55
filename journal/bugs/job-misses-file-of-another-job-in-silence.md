# A job of the stand-ins looks in vain for a file that another job has made since its submission, and reads `COMPLETED` if no poll came in between.

**Open.** `tests/known_issues/cases/job-misses-file-of-another-job-in-silence/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: workflows.md: a job reads `FAILED` if "It looked in vain for a file that was made after its submission".
Trigger: A model is submitted. A second job then makes `forcing` and ends. Only after that does the model look for the file. The user polls once both have ended.
Expected: The model reads the file, or reads `FAILED`.
Got: It uses its default, and both read `COMPLETED`.
Cause: client/late_inputs.py:67 counts only files that lay in the directory here before the job ended, and the other job's come back later. The code was read, and the effect was seen.
Repeats: 2 of 2
Control: With one `squeue` after the second job's end, the model reads `FAILED` and names the file.
Known: no. `stand-in-job-misses-late-input` admits edits and new files in subfolders, but not a new file at the top.
Fix: Also compare the names that a job sought with the outputs of the other jobs of that directory, by the times at which those were written.
Found by: the tester of chains and connectors
