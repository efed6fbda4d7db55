# A program that a job unpacks below `TOWLINE_WRITABLE` runs on the site's libraries

Open. Found by a model that tried to break the fix of [program-in-tmpdir-gets-sites-libraries](program-in-tmpdir-gets-sites-libraries.md). The same holds for
one that the job builds there, or moves there from its directory.

**Cause.** That variable also leaves a site's own software to the site, so the place does not say whose a program is.

| Option | Result |
|---|---|
| Compare it with the job's executable files | Built and kept. It covers `cp`, the usual case, but needs the original. |
| Take every program there for the job's | Not built: a site's installation would get the submitter's libraries. |
| Note on the node what the job writes there | Not built: on a shared disk, other nodes and later incarnations would decide otherwise, so ranks would differ. Sharing the notes needs a new message and a field in each cut. |
| Take a file that is newer than the job for its own | Not built: it compares two machines' clocks to within a second. |

**Test.** `test_a_program_that_is_unpacked_in_a_writable_directory_has_the_jobs_libraries` in `tests/known_issues/test_programs.py`.
