# Is every decoder fuzzed, and every known fault a test?

## Decoders

The manual said that decoders were fuzzed from seeds. A search for every place that turns bytes into structure found eight with no such test, and
no coverage-guided run at all. Each area also had its own few lines of mutation, none of which made deep nesting. So `tests/fuzz/decoders.py` now lists
them once, with valid examples and the only errors that each may raise. The seeded test and the fuzzer (`python -m tests.fuzz`, atheris) both read it.

The seeded test found all the faults, in its first run. Deep nesting escaped as `RecursionError` from the coordinator's records, PBS listings and
images, and by inspection from the handshake and etcd's salvage. A damaged ELF file, locale archive or etcd head gave a traceback. None gave a
wrong value. After those fixes, 45 s of atheris on each found nothing; it sees no coverage inside msgspec, so there it is little more than random.

| Decoder | Reads | Its own seeded test, under `tests/` | Inputs fuzzed, in thousands |
|---|---|---|---|
| `channel_frames` | Messages between daemons and clients | `net/test_channel.py` | 257 |
| `handshake_greeting` | The handshake | `net/test_routes.py` | 1,567 |
| `revocation_list` | Revoked credentials | `net/test_revocation.py` | 1,340 |
| `agent_memory` | `agent.json` | `site/test_saved_state.py` | 5,298 |
| `coordinator_records` | The control store and its mirrors | `coordinator/test_records.py` | 2,101 |
| `etcd_head` | etcd's head key |  | 6,487 |
| `etcd_salvage` | A stopped member's records |  | 25 |
| `scheduler_experience` | What the scheduler has learned | `scheduler/test_experience.py` | 715 |
| `traces` | Traces | `sim/test_trace.py` | 3,979 |
| `deployment_file` | `deployment.toml` |  | 20 |
| `deployment_for_proxies` | The same, from an agent |  | 2,984 |
| `job_file` | Job files | `client/test_job_files.py` | 37 |
| `parameter_table` | Parameter tables | `client/test_job_files.py` | 17 |
| `durations_sizes_members` | Options |  | 1,680 |
| `queue_listings` | Slurm, PBS and `command` listings | `site/test_batch_providers.py` | 444 |
| `manifests` | Manifests | `store/test_decoders.py` | 3,138 |
| `directory_trees` | Trees | `store/test_trees.py` | 7,309 |
| `store_requests` | Requests to stores | `store/test_decoders.py` | 7,231 |
| `saved_files` | The working directory in a checkpoint | `files/test_pieces.py` | 5,780 |
| `process_images` | Images | `image/test_storing.py` | 6,972 |
| `packed_pages` | Packed memory | `image/test_storing.py` | 3,357 |
| `messages_in_flight` | Messages in a checkpoint |  | 1,683 |
| `router_frames` | Frames and packets between routers | `fabric/test_router.py` | 430 |
| `shared_rings` | Rings that ranks write | `fabric/test_router.py` | 8,675 |
| `file_log` | The ranks' log of file changes |  | 6,165 |
| `rank_reports` | A parked process's report |  | 1,187 |
| `file_request` | Ranks' file requests, with the parts behind them as stand-ins |  | 2,633 |
| `spawn_requests` | `MPI_Comm_spawn` requests | `fabric/test_spawn.py` | 1,955 |
| `elf_programs` | ELF headers | `files/test_pieces.py` | 16 |
| `locale_archive` | glibc's locale archive |  | 5,248 |

Not in the list:

- One typed msgspec call on bytes whose hash or seal was checked: snapshots, ranks' output, and notes between a job's nodes. The frames around them are listed.
- The C inside a rank, which is below. The file table (`file_table.c`) has no fuzzing run: it is a hash table in shared memory, and decodes
  nothing.

### The C that parses text inside a rank

Each harness in `tests/fuzz/native/` includes the real source, with its system calls replaced. `test_native.py` gives it 5,000 seeded inputs under
gcc's address and undefined-behaviour sanitizers. That found a fault in all three, each on input that neither MPICH nor the proxy makes. So did the
seeded test of `rank_reports`, whose count of ranges went unchecked. After the fixes, 45 s of clang's libFuzzer on each found nothing.

| Harness | Reads | The fault | Inputs fuzzed, in thousands |
|---|---|---|---|
| `pmi` | MPICH's requests | A null pointer if a field is missing | 19,942 |
| `pins` | `TOWLINE_PINNED` and an environment | An overflow if a search path is pinned twice | 2,452 |
| `software` | The proxy's answer to an exec | An overflow past 32 words | 17,305 |

### The C that reads its proxy and its job's ranks

We first took these inputs for trusted, since they come from one job over authenticated links. Three more harnesses each crashed on
arbitrary input.

| Harness | Reads | The fault | The fix | Inputs in 30 s of libFuzzer since, in thousands |
|---|---|---|---|---|
| `frames` | Frames and records, in pieces, from a ring, a socket or a saved file | A ticket was the sender's pointer, and no length, kind or peer was checked | Tickets are indexes into a table. A rank that gets anything unsound ends with the cause. | 106 raw, 279 well-formed |
| `pids` | The table of process ids, and paths under `/proc` | The count was unchecked, and `host_pid` negated `INT_MIN` | Both are checked | 11,357 |
| `cpuid` | `TOWLINE_CPUID_MASK` | It read past a mask with no final comma | It stops at the end | 758 |

A search of each peer's waiting messages would have needed no table, but a flood has a million of them. Built with `-DWELL_FORMED`, `frames`
also checks each received message's bytes. It has one peer that is a rank, and messages of up to 4,095 bytes. It does not cover the datagram
in which a proxy hands a rank a socket, which is one number, or the real allocator.

## What bites users of similar tools

Every row already had a test. Those in `coordinator/test_promises.py` run on the deterministic simulation, and those in `scheduler/` and `site/` on
pure state; the rest use real processes.

| Fault | Test, under `tests/` |
|---|---|
| Two gangs each need the whole pool | `coordinator/test_promises.py -k of_two_gangs_that_each_need_the_whole_pool` |
| Small jobs starve no large one | `scheduler/test_sharing.py -k a_stream_of_small_jobs` |
| A job that can never fit | `coordinator/test_daemon.py -k a_job_that_can_never_fit` |
| Idle pilots end, and say why they are held | `scheduler/test_provisioning.py -k an_idle_pilot_ends_on_time` |
| Fifty expiries use no retry | `coordinator/test_promises.py -k fifty_expiries_use_no_retry` |
| A pilot vanishes between polls | `site/test_pilots.py -k a_queued_pilot_that_vanishes` |
| It is then replaced | `scheduler/test_provisioning.py -k a_pilot_that_vanishes_from_the_queue` |
| A queue hides our jobs | `lab/test_faults.py -k a_queue_that_misbehaves_is_asked_once` |
| `sbatch` accepts, then times out | `site/test_pilots.py -k a_submission_that_timed_out` |
| Failing polls restart nothing | `site/test_pilots.py -k failing_polls_end_nothing` |
| A job ends during a partition | `coordinator/test_promises.py -k a_job_that_ends_during_a_partition` |
| Cancelling in any state | `coordinator/test_promises.py -k cancelling_in_any_state` |
| A controller restarts | `coordinator/test_daemon.py -k submissions_that_race_kills` |
| A link drops while a pilot is queued | `coordinator/test_promises.py -k a_link_that_drops` |
| Nothing times out after 24 h | `coordinator/test_promises.py -k nothing_times_out_after_a_day` |
| Files changed after a cut | `files/test_rollback.py -k changes_after_a_cut` |
| Ten restarts in a row | `end_to_end/test_survival.py -k ten_restarts_in_a_row` |
| MPI handles after a restore | `fabric/test_cuts.py -k restores_under_changing_placements` |
| A CPU lacks a feature | `scheduler/test_placement.py -k a_cpu_that_lacks_a_feature` |
| A flood at a slow receiver | `fabric/test_delivery.py -k a_flood_at_a_slow_receiver` |
