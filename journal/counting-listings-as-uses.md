# Counting listings, tests, links and later reads as uses: an attempt that was undone

It passed the cases `listing-misses-your-change`, `second-read-misses-your-edit` and `head-after-touch-comes-twice`. But five of the tests in
`tests/end_to_end/test_job_graphs.py` then failed, two of them graphs with no race. A model that tried to break it also found sound jobs that read `FAILED`:

- Members that each search for their own files, with `glob.glob` or `find -name`.
- A pattern that is used after `cd` to a scratch folder.
- `ls` after `exec >log`.
- A Python script that is edited while it runs, and then prints a warning.
- A job that holds an input open while its user replaces it, and is then held and released.

That is worse than the three bugs. [The patch](counting-listings-as-uses.patch) has the attempt, a fix of `fortran-appenders-fail-as-rivals` that builds on it, and
fixes for four of those five kinds. The last two commits have not had the full suite. Apply it with `git am -3`, and begin with the graphs.
