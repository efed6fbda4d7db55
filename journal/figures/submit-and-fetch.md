# Submitting and fetching

Tier: real processes, on an otherwise idle AMD EPYC virtual machine of 8 cores. Submission and fetch use the lab, with three sites 20 ms apart, and check the bytes.

```sh
scripts/with-namespaces .venv/bin/python benchmarks/submit_many.py
scripts/with-namespaces .venv/bin/python benchmarks/fetch.py --members 4 --megabytes 250
```

## Short jobs

```sh
.venv/bin/python -m benchmarks.short_jobs
```

Three runs at `0eb8918`. Each time is the median of a run's five commands, or three after `down`. The arrays' members take 0.3 s on four slots, so the limit is 13.3 a second.

| Case | Result | Target |
|---|---|---|
| `towline run -n 4` of an MPI hello, with no deployment | 1.06, 1.11 and 0.97 s at `4d4a820` (**missed**) | 1 s |
| The first `run` after `towline down` | 1.30, 1.22 and 1.26 s | 2 s |
| The first 300 members of an array of 500 | 8.9, 8.9 and 9.6 a second | |
| Those of an array of 5,000 | 9.1, 9.0 and 9.2 a second | As many |

## Members with a folder each

Each of 5,000 folders has three small files, and links to a shared model and grid.

| | Result | Target |
|---|---|---|
| `towline submit`: two runs just before `20530d4`, and one at `0eb8918` | 8.1, 8.9 and 8.9 s | 10 s |
| The stores' CPU for that | 6.6 to 6.9 s | |
| All idle stores together, before and after (the last run) | 0.033 and 0.030 cores | No more |
| The stores' CPU for another job of 18 s, before and after (the last run) | 3.9 and 2.4 s | No more |

## A large fetch

Each member has files of its own, and all share one input of the same size. The target is 80% of the slower of link and disk.

| Link | Sent | Time | Of the limit | The same again | Runs |
|---|---|---|---|---|---|
| 1 Gbit/s | 1.25 GB, for four members | 11.3 s | 88% | 0.5 s, with no content sent | One, just before `78d8815` |
| 10 Gbit/s: `--link-mb-s 1250` | 2.1 GB, for six members | 4.8, 5.1 and 5.0 s | 35, 47 and 33%: **missed** | 0.5 s | One then, and two at `20530d4` |

At 10 Gbit/s the processors are the limit: the client shares the 8 cores with the stores, gateways and emulated links.
[The journal](../fetch-speed.md) has each one's share.

## Delivering more than the stores hold

```sh
scripts/with-namespaces .venv/bin/python -m benchmarks.delivery
scripts/with-namespaces .venv/bin/python -m benchmarks.delivery --sites 3 --times 10
```

Real processes, one run each, on a busy machine. One rank writes files of 10 MB as fast as it is let, under quotas of 200 MB, and is moved four times. Every file arrived right, and once.
What the stores sent includes the job's images and software. The targets are 20 times the quota, and one crossing of a link.

| Sites | Output | Time | The fullest store | Sent, as a multiple of the output |
|---|---|---|---|---|
| 2 | 20 times the quota | 278 s | 92 MB | 1.06, on the one link |
| 3 | 10 times the quota | 139 s | 105 MB | 1.71, on three links together |

In `benchmarks.delivery_rounds`, 100,000 tiny files reach a tmpfs in 44 to 49 s. A later checkpoint with ten new files then costs that site's server 0.17 core-s.

## Datasets

```sh
scripts/with-namespaces .venv/bin/python -m benchmarks.datasets --small-files 100000 --unread-gb 1000 --members 1
```

One run, on four cores of a busy machine. Two sites hold 101,000 files and 1 TB, nearly all of it holes, so no disk sets the pace.

| Measure | Result |
|---|---|
| The first submission, for which both sites hash everything | 410 s |
| A later one | 2.5 to 4.1 s |
| A job that reads none of it | 4.1 s |
| Times that 200 MB crossed a link, when a third site read it eight times, through moves | 1.04, with the jobs' own data. The target is 1. |
