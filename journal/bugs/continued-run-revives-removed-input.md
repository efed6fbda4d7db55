# `--input-from 'ID:*'` keeps an input that the earlier job had removed

Reported by a model testing the clients. The first leg removed a flag for a cold start. The second was submitted from a directory that still had it, and started cold.

**Verdict.** Meant. Since 7f5d46f the manual says that the matching output files are laid over the job's own inputs, and a job gets every file of its input
directory. A `fetch` and a new submission give the same, since `fetch` removes nothing. `docs/cycles.md` now names the case.

**Rejected.** Applying the earlier job's removals. Legs that each use up an input, by `gunzip forcing.gz` or `mv namelist.next namelist`, run rightly today and
would lose it. Nothing tells such a file from the flag.
