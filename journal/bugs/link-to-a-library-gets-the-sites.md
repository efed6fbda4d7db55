# A link that a script made to one of its libraries led the loader to the site's

Found by a model that tried to break the fix of [program-in-tmpdir-gets-sites-libraries](program-in-tmpdir-gets-sites-libraries.md). After
`ln -s ~/stack/lib/libz.so.1 .`, a program that searched that folder, by `LD_LIBRARY_PATH` or `$ORIGIN`, loaded the site's zlib and completed.
`dlopen` of the link found nothing.

**Cause.** The proxy followed the job's links only if they ended among the job's files. Otherwise it walked the path again without them, found no file,
and went on to the system's folders.

**Fix.** `View.peek` follows the job's links in that walk too. An answer that has passed one is not kept, since the job may change the link.

**Test.** `test_a_link_that_the_job_makes_leads_the_loader_to_the_jobs_library` in `tests/end_to_end/test_libraries.py`.
