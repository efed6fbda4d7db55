# A job that would have removed a file has its rows added to it

What is left of [emptied-file-is-appended-to](emptied-file-is-appended-to.md). A model testing the clients met it again, also with `shutil.rmtree(..., ignore_errors=True)`.

**Open, and no fix is possible from what the job does.** The file did not exist when the job was submitted, so `[ -f log ] && rm log; echo row >> log` makes one
failed `stat` and one append. So does `[ -f log ] || sleep 0; echo row >> log`, whose rows belong after the other job's. Which branch the program would have
taken shows nowhere. Of the two guesses, adding the rows loses nothing. [second-jobs-fetch-drops-firsts-rows](second-jobs-fetch-drops-firsts-rows.md) has the rules that were tried.

**Test.** `tests/known_issues/test_programs.py`.
