# The 51 places where a page weakened a promise or contradicted another

A model listed them for `7f5d46f`. Each was read again against the code. A place is *settled* if the product now does the stronger thing or the pages
never meant different things, a *known issue* if it has a test that is expected to fail, and a *limit* if no program could do the stronger thing, or
only a new feature. No promise was reworded to fit.

| | Subject | Outcome |
|---|---|---|
| 1, 8 | `accept-loss` deletes jobs, and may run an ended one again | Limit, in the README. It takes the loss of every copy of the records, and the operator's word. Records that lack a job cannot give it an end. |
| 2 | A job may wait for ever | Limit. `--max-slowdown` asks for that, and the other waits keep an only copy. Each says why, and `cancel` ends it. |
| 3 | A thawed process may compute | Settled by the design's own wording: it delivers nothing and changes nothing. Leases cannot do without clocks that keep their rate. |
| 4 | One site keeps one copy | Limit, in the README. |
| 5 | Old hashes and ETags | An output is hashed afresh, and a checkpoint trusts a hash for one lease: [damaged-reused-chunk-counts](bugs/damaged-reused-chunk-counts.md). S3 is in [leads-daemons](leads-daemons.md). |
| 6 | Both copies destroyed | Limit. There is then no newest checkpoint to resume from. |
| 7, 18 | Torn sets and repeated lines with `--checkpoint files` | The rules now see a rank that is a set ahead. What is left is under the README's known issues. |
| 9 | A job with no room keeps its slots | Limit. Its nodes hold the only copy of its output. |
| 10 | A hung gateway | [slow-gateway-stalls-every-move](bugs/slow-gateway-stalls-every-move.md). |
| 11 | Not every job is saved in a storm | Limit: the notice times the storage's rate bounds what can be written. No counted work is lost. |
| 12 | Spanning is slow; spawns stay on a node; `MPI_Comm_join` | The first two are limits, in the README and `spawn.md`. The last is [comm-join-fails-across-sites](bugs/comm-join-fails-across-sites.md). |
| 13, 14 | What is refused, and what differs in MPI | Limits. The README now names them. |
| 15 | Admitted hangs and crashes | Fixed: [idup](bugs/idup-blocks-one-rank-communicator.md), [compare and swap](bugs/open-mpi-compare-and-swap-crashes.md), [many arguments](bugs/spawn-with-many-arguments-aborts.md). SIGILL is in [leads-daemons](leads-daemons.md). |
| 16 | A refusal at hour eleven | Limit, in the README: what a program will do later cannot be known. See also [late-obstacle-wastes-pilots](bugs/late-obstacle-wastes-pilots.md). |
| 17 | The share of C | The README gives the share, and what the C decides. |
| 19 to 21, 24 | Options that give up equal results | Limits, in the README. None is a default. A site's file no longer stands in for the submitter's unseen. A new site's processors are [a known issue](bugs/added-site-changes-results.md). |
| 22 | `dlmopen` | [Fixed](bugs/dlmopen-library-taken-for-another.md). |
| 23 | What changes at a move | User ids and `pthread_getattr_np` are fixed. The wall clock, `rdtsc` and random bytes are limits. Robust mutexes have [their own file](bugs/shared-robust-mutex-stays-locked.md). |
| 25 | Mapped reads, and kernels before 5.8 | See [mapped-large-flag-shows-early](bugs/mapped-large-flag-shows-early.md) and [leads-files](leads-files.md). |
| 26 | Owners, extended attributes, set-ID bits | Limits. A job runs under another account, and a call that sets an attribute fails as on a file system that has none. |
| 27 | Dropped variables | Fixed: [model-variable-dropped](bugs/model-variable-dropped.md). See also [indexed-package-misses-variable](bugs/indexed-package-misses-variable.md). |
| 28 | Live output differs from `logs` | [Fixed](bugs/live-output-is-spliced.md). The order of ranks is what the interface asks for. |
| 29 | Jobs of an old release keep its faults | [Known issue](bugs/old-releases-job-crashes-on-long-puts.md). |
| 30, 31, 46, 47, 51 | Signals, retries, `PYTHONPATH`, open files, root | Settled. One page of each pair misdescribed the product. |
| 32 | The excuse of a lost pilot wears out | Limit. A rank whose peer vanishes waits and does not fail, and one that fails while it is being stopped is never counted. Without the bound, a program that takes its node down would never end. |
| 33 | Towline's third fault fails the job | Settled. The design says that a restore which keeps failing is a failure. The checker is stricter on purpose, since its jobs give no cause for one. |
| 34 | A silent site | [Known issue](bugs/silent-site-pauses-beyond-patience.md). |
| 35 | A stuck copy | Settled. The coordinator does what `promises.md` says. The other page had mixed in the silent site. |
| 36 | Exit 1 for a request that took effect | Settled. No client can always know the outcome. The message says when it does not, and so does the table now. |
| 37 | Lagging mirrors | Settled. Only the restarts and the jump apply. |
| 38 | The home "cannot be rebuilt" | Settled for the stronger: `test_the_jobs_outlive_the_home_that_had_the_authoritys_key`. The lone coordinator's wait is [a known issue](bugs/restarted-coordinator-waits-for-every-witness.md). |
| 39 | Static and Go tools | Catching SIGTERM no longer fails the job. One that lives long cannot be saved, which is a limit. |
| 40 | "Not found" | Settled. The exceptions describe the machine, are made again by their owners, or were left to the site by the user. |
| 41 | What `fetch` adds | Settled. Each added name holds the user's or the job's bytes, which would otherwise be lost. |
| 42 | `--checkpoint files` needs a marker | Limit. With no marker a torn set could count. |
| 43, 44 | Keys end with their jobs; 1,000 checkpoints are listed | Stated limits. `remove` forgets a job wholly. |
| 45 | `node_limit` | [Known issue](bugs/pilot-starts-beyond-node-limit.md). |
| 48 | Open MPI 3 and 4.0 | See `docs/mpi.md`. |
| 49 | What a rank can do | [Known issue](bugs/job-reads-other-users-output.md). The table now points there. |
| 50 | Encryption and revoking | Messages inside a site are a limit, in the README. A daemon that was not reached is [now told](bugs/revoked-person-is-still-served.md). |
