# A program that a job unpacked below `TOWLINE_WRITABLE` ran on the site's libraries

Found by a model that tried to break the fix of [program-in-tmpdir-gets-sites-libraries](program-in-tmpdir-gets-sites-libraries.md). The same held for
one that the job built there, or moved there from its directory.

**Cause.** That variable also leaves a site's own software to the site, so the place does not say whose a program is.

| Option | Result |
|---|---|
| Compare it with the job's executable files | Built first, and later deleted. It covers `cp`, but needs the original. |
| Note what the job writes there | Built next, and later deleted. All nodes and each cut got the first and the latest 10,000 names. A folder that the job makes stood for all in it. |
| Follow its run path | Built and undone. A site's build can name a folder of the bundle too, as in the test of the first option. |
| **Take every program there for the job's** | At first rejected, since a site's installation would get the submitter's libraries. Chosen in the end, together with `--site-software`. |
| Take a file that is newer than the job for its own | Not built: it compares two machines' clocks, and a pilot's `setup` may install the site's software. |

The notes missed a program that another job, a static tool or a lost incarnation had written, and they had a bug of their own ([mv-makes-sites-programs-the-jobs](mv-makes-sites-programs-the-jobs.md)).

**Fix.** One variable meant two things, so it became two. A program below `TOWLINE_WRITABLE` is the job's, and one below `--site-software` is the site's, whoever wrote either.

**Cost.** A job from before the upgrade cannot have the new option, so a site's program that it starts from there now gets the job's libraries. Keeping the notes for such jobs
would have kept all the code. The changelog says to let them finish first.

**Tests.** `tests/end_to_end/test_libraries.py`, `test_a_program_in_a_writable_directory_...` and `test_a_ranks_program_may_be_one_that_only_the_sites_have`.
