# `find` saw nothing at a dataset's second path

Fixed, and never released.

**What happened.** Where sites hold a dataset at different paths, the job had a directory at one of them and symbolic links at the others. `find /projects/shared/ERA5 -name '*.nc'` then printed nothing and
succeeded, and `tar`, `du` and `cp -r` took only the link. At the site itself that path is a directory. Which path was the directory depended on the submitter's machine, so one script gave two answers.

**Fix.** Each path gets records of its own. Nodes make a file only when it is first used, so a record is cheap, but a dataset now costs its names once for each different path. Sites that use one path pay nothing.

**Rejected.** A row in the table of mounts could show the link as a directory, at no cost. But the tracer and the listing of a parent that travels with the job would each need the same rule.
