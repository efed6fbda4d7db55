# site-file-replaces-yours

Found by a model reviewing the manual's caveats. A namelist named a file outside the inputs. The site had a stale one at that path, and the job completed on it.

**Cause.** A file that existed at the site was compared between nodes, never with the submitter's.

**Fix.** A site's file stands in only on a shared file system, or if it matches the hash taken at submission of a file that the job or its text inputs name. Listings must have the same names, not just all of the submitter's. [sites-files.md](../sites-files.md) has the options.

**Test.** `tests/end_to_end/test_submitters_files.py`.
