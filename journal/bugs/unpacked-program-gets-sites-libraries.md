# A program that a job unpacked below `TOWLINE_WRITABLE` ran on the site's libraries

Found by a model that tried to break the fix of [program-in-tmpdir-gets-sites-libraries](program-in-tmpdir-gets-sites-libraries.md). The same held for
one that the job built there, or moved there from its directory.

**Cause.** That variable also leaves a site's own software to the site, so the place does not say whose a program is.

| Option | Result |
|---|---|
| Compare it with the job's executable files | Kept. It covers `cp`, but needs the original. |
| Note what the job writes there | Kept (`pilot/files/written_outside.py`). All nodes and each cut get the first and the latest 10,000 names. A folder that the job makes stands for all in it. |
| Follow its run path | Built and undone. A site's build can name a folder of the bundle too, as in the test of the first option. |
| Take every program there for the job's, or fail at each unknown one | Not built: a site's installation would get the submitter's libraries, or stop running. |
| Take a file that is newer than the job for its own | Not built: it compares two machines' clocks, and a pilot's `setup` may install the site's software. |

The notes ride on a message that earlier releases ignore, since a new kind would need a new protocol level. An answer about a program there is no longer kept for
later starts, as the job may replace the file.

At first any attempt to change a path was noted. A model that tried to break that found that `mv FILE DIR/`, and `touch`, made a site's programs the job's. Now only a
new name or an emptied file counts.

**Cost.** Each start of a site's program there asks the proxy, and the first on a node takes a round trip. A site's program that the job copies there is now the job's, as in `$TMPDIR`.

**Open** for a program whose writing left no note: that of another job, of a static tool, or of an incarnation that was lost before its next cut.
Nothing tells it from a site's installation.

**Tests.** `tests/end_to_end/test_libraries.py` and `tests/files/test_refusals.py`; `tests/known_issues/test_programs.py` for what is open.
