# Checking the promises since `18528a26`

A model that changed no code for cuts, copies or collection read the changes to them, and ran new seeds. **It found no loss and no wrong answer.**
The last runs were at `fbe435aa`, and later fixes were not checked. Its verdicts on changed tests are [apart](changed-tests/second-reading-since-18528a26.md).

## Runs

All were on one machine, at a load of 40 to 90. Earlier checks had filled the links with scripts that were not kept, so `crowded`, `lossy` and `bucket` are now campaigns.

| Run | Commit | Faults | Jobs completed |
|---|---|---|---|
| `crowded`, seeds 9201 and 9204 | `fbe435aa` | 48 | 28 |
| `lossy`, 9202 | `fbe435aa` | 24 | 12 |
| `bucket`, 9203 | `fbe435aa` | 24 | 13 |
| `final_check`, 9211 | `fbe435aa` | 35 | 26 |
| The simulation: 60 seeds from 940000, and 60 with `--wide` from 930000 | `fbe435aa` | 1,876 | |
| `simulation.voters`: 200 seeds from 950000 | `fbe435aa` | | |
| `crowded`, 9107 and 9108; `final_check --only carried`, 9109 | `09951910` | 61 | 31 |
| `crowded`, 9105 and 9106 | `7cb83395` | 56 | 28 |
| `bucket`, 9103; `lossy`, 9104 | `58c69ae9` | 48 | 28 |

The first two trials of the new campaigns reported gateways that "exited by themselves". The fault was the campaign's: each shared a host with a store server, and the lab kills a host's every process.
They now have hosts of their own.

Two throwaway programs tried the new features under kills and notices, three jobs each, with a cut every second. One made random stores, truncations, renames and forks on mapped files that other nodes read,
and equalled stock `mpiexec`. The other checked every byte of half-closed TCP connections and of named pipes.

At `fbe435aa`, in a fresh clone, `scripts/demo` and `scripts/test tests/install` passed. A wheel and a git URL were installed outside the checkout, and a job under each equalled stock `mpiexec`.

## The reviews' cases

They are kept outside the repository. All ran at `18528a26`, where the last few on limits met a newer checkout. At `fbe435aa` all 226 of `1d6c495b`'s bugs and all 27 on limits ran again,
and 198 of the 282 of `7f5d46f`'s. Those left out are on software, the client and fetching, with some on jobs' ends.

| Case that did not pass at `fbe435aa` | Cause |
|---|---|
| `finished-output-is-made-again`, `two-sound-replicas-never-start` | Known issues |
| `gpu-member-is-refused`, `device-pointer-crashes-mpi` | GPUs are not built. |
| `backup-with-s3-holds-no-data` | It follows the old steps, and does not copy the bucket as the manual now says. |
| `long-script-allows-few-calls` | Its `wait` now follows the members, which sleep. With `--no-chain` it passed at `18528a26`. |
| `psm3-never-passes-its-check`, `slurm-user-limit-waits-for-ever`, `doctor-advises-no-notice-under-qos` | Not run: they need a library or a database that is not installed. |

Three failed only in earlier runs. `ec2-error-page-kills-agent` met a port that was taken. `raw-system-v-queue-is-lost` was rightly refused, but later than it looks.
`arrays-from-jobs-stall-all-jobs` waited 19 s for a status, once, at a load of about 70.

## Ways to break a promise that were looked for

| Change | The way | Why it holds |
|---|---|---|
| Two voters | A disk from before a change of the list starts by the old list | Two of the old voters have that change, so at least two fail to vouch. Read only. |
| The same | An edit of the agents shifts their places | A new or missing place counts as a doubt. Read only. |
| Asking for turns | A block waits for ever for servers that refuse turns | With no server well, blocks are sent unasked, and get their refusals. |
| Filling before the root | A rank keeps pages of another cut | The root must describe the same process, and its checksum covers all pages. |
| Writable mappings | A block changes and changes back while another node reads it | A block that was served counts as changed. The first program above did this. |

Safety cuts, the turns of laggards and the code of TCP within a job were not read.

## The main job against older commits

**This comparison was spoiled.** In five of the six runs the machine's host withheld a tenth or more of the processor time, and there was no time to repeat it.
`benchmarks/ensemble.py --stock-steps 150` ran on 24 cores, in this order. The same with `--sleep` ran beside it on the other 8. Each run was ended after 290 s.

| Core-seconds withheld | Computing | Seconds lost | Sleeping | Seconds lost |
|---|---|---|---|---|
| 1,778 | `deaa6be6` | At least 115; ended during its checks | `baseline` | Not finished |
| 1,404 | `0d091a53` | 78.4 | `0d091a53` | 90.2 |
| 1,065 | `deaa6be6` | 68.9, over a stock run that was itself 30 s slow | `baseline` | Not finished |
| 3 | `0d091a53` | 21.2 | `0d091a53` | 27.3 |
| 1,520 | `deaa6be6` | 85.3 | `baseline` | Not finished |
| 665 | `0d091a53` | 34.4 | `0d091a53` | 62.9 |

The old commits had the worse spells, so this shows no gain. The one undisturbed run equals the 20 to 23 s of earlier releases. `wide_site` was not timed in turn with `deaa6be6`.

## Other figures, at `18528a26`

One run each of `benchmarks.headlines`, on 32 cores. The manual's figures for these are older, and were not measured again on the final code.

| Figure | Measured | Target |
|---|---|---|
| A launch on 48 nodes, times one card's | 1.39 | 3 |
| 3.8 GB at 400 MB/s and 20 ms, times the link's; the hosts' core-s/GB | 1.11; 4.0 | 1.15; 2, missed |
| The pause of 128 ranks; with 30,000 mappings, s | 0.31; 0.50 | 0.2, missed; 0.5 |
| A cut of 4 ranks of 256 MB, s lost | 0.31 | |
| A halo step across 20 ms, ms | 51.9 | 55 |
| 108 collectives, times stock: the mean; the worst | 0.63; 1.43 | 0.5; 1.1, both missed |

A step like ROMS's took 2.96 times stock in that run, which I took for a regression. It was stolen time. In turn with `deaa6be6`, three runs each, it took 1.00 to 1.02 against 1.01 to 1.05,
and MITgcm's 1.03 to 1.08 against 1.04 to 1.07. So the command now prints what was stolen.

## What nothing here has checked

- A real S3 service, a parallel file system, RDMA, and reordered packets.
- Mapped files, named pipes and TCP within a job under faults of stores, links or the coordinator. They met only the loss of pilots.
- A plain `wait` on a chain that an old release began.
