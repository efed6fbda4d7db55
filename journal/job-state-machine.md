# The job's state machine, and typed causes

## The problem, and how it showed

At `eda2cb8` a `Job` had 48 fields and its `Run` 37. Sixteen modules assigned them in 148 places. No state was stored: `views.py` inferred one
from `outcome`, `halting`, `ending` and `run.phase`, with twelve returns. `Lifecycle._advance` called fourteen parts in an order that mattered
and that nothing stated. English sentences were data in six places:

| Where | What it parsed |
|---|---|
| `outcomes.py` | The job's own `reason`, with a regular expression, to add or remove "what was stored of it is kept" |
| `outcomes.py`, `runs.py` | Whether a stall began with "its output cannot be stored", which decided if a failure used a retry |
| `store_maintenance.py` | The `reason`, to take "every copy of its output has since been destroyed" out again |
| The client | Whether a `reason` ended with "its work is being saved" |
| `towline run` | Whether a `reason` held " is full". A failed program that printed those words passed for a full disk |
| The scheduler | Whether an obstacle's words differed from the last, which restarted a timer |

Sick nodes, delivery and the archive of ended jobs would each have added to all of this.

## The design

- `job_states.py`: seven stored states, each a frozen tagged record.
- `machine/table.py`: `apply(job, event, spec, at)`, over a table from (event, state) to a rule. An event with no row is ignored, which replaces
  most of the `if job.outcome or job.halting` guards. Only `machine/transitions.py` assigns `job.state`.
- `machine/actions.py`: `actions(job)` gives the orders, and the *duties*: the parts of the leader that must look at the job in this state, such as
  its fences or its copies. A duty reads what only the leader knows, and applies an event.
- `Context.apply` stores the change and tells the observers, which keep timers, copies and the scheduler in step. So `Outcomes` no longer calls
  `Checkpoints`, nor `Halts` `Outcomes`, to end a job.
- `protocol/causes.py` (from nodes), `stops.py` (stored) and `waits.py` (shown only): a cause is a tagged record, and `str` gives its words.

### Which states

| Option | Why it lost, or won |
|---|---|
| Twelve flat states, one for each pair of the job's fate and its ranks' phase | Four kinds of `Terminating` and two of `Ended` would repeat their fields, and every rule that stops ranks would need a map between them. |
| Two stored fields, a fate and a phase | Sixteen pairs can be written and twelve can occur, and `Running` would be no state of its own. |
| **Seven states, of which the last three hold `ranks`** | Chosen. The tables are keyed by the twelve pairs, and are written over sets of them. |

`held_by`, the cuts and the counts of restarts stay on the job. They live through every state, so putting them in the states would only copy them.

### Proving that one package writes

| Option | Result |
|---|---|
| Frozen records, and `replace` | Each part holds `job` across calls, so every caller would have to fetch it again. `replace` is not typed either. |
| A walk over the syntax tree, by field name | It cannot tell `cut.urgency` of an order from that of a candidate. |
| **mypy, shown the records as frozen** (`--shadow-file`) | Chosen. It names every write by type, in 3 s. Lists are shown as sequences, so `append` is caught too. |

`story.py` still counts `story_lines` itself.

### The order of duties

A list of duties is the old chain again, unless their order is free. So a job is looked at afresh after any change, orders go out only once it is at
rest, and the simulation shuffles the duties at every look. Five dependencies had to be made explicit for that:

1. A failure is judged in the same rule that marks the ranks gone. Otherwise the exit could count before its retry.
2. `Stop` goes out once before the ranks count as gone, even if no lease is left. That also makes sure that the last run time is booked.
3. Whatever fails a job for destroyed data first follows the audits, or it would miss the older checkpoint.
4. A copy that has become durable is not stuck. It kept its last trouble, which was harmless only because counting came before giving up.
5. A copy that has not been begun is not stuck either.

### One back-off

The scheduler waited `lease_s / 64 * 2^n`, up to 16 leases, after a third start that broke off. The coordinator waited `lease_s / 160 * 2^n`, up to
`patience_s`, after those and after incarnations that broke off later. The coordinator's stays, since it counts from stored fields and covers more.
So a job whose starts keep failing now tries 2.5 times as soon, and at most 90 s apart in place of 320.

Wrong guess: that the scheduler's was only a duplicate. It alone slowed a job whose placement the coordinator refuses for a node that has gone, and
without it the two would loop at one instant. Such a refusal now counts as a false start.

### Version 3 of the records

A commit holds 50,000 keys and a deployment 200,000 jobs, so one commit cannot convert them all. Each row shows its own form, by having a `state` or
not. Old rows are converted on loading, and stored again at 1 MB a tick, so a crash at any point leaves a mix that loads. `earlier_records.py` reads
the old sentences one last time, to tell the loss of work from the cause. An old cause stays words, as `Recorded`.

## How it was checked

- The simulation prints every log line with its time. With the duties in their listed order, 52 of 60 seeds told the very same story before and
  after, to the millisecond. In those that were read, the first difference is one message sent or not sent, which moves the later draws.
- `tests/simulation/transitions.py` judges each event against a graph and invariants that are written apart from the table.
- `test_machine.py` runs seeds with every cause's words replaced by a counter, and requires the same events at the same times.
- 800 new seeds passed with the duties shuffled: 600 from 910,000, and 200 from 920,000 with `--events 3`.
- The simulation found the one bug of the change: the lead looked up which node had refused a cut in a weak dictionary, and a `TimeoutError` cannot
  be a key of one.

## What it costs the leader

Processor time of the state alone, in ms, with 4,000 jobs: 50 running, 1,950 queued and 2,000 ended. Each figure is the best of several tries, and the
range is over three runs, old and new side by side on a machine that was overloaded. `benchmarks/control_plane.py` has not been run on the change.

| | Before | After |
|---|---|---|
| Loading the records, to the first batch | 160 to 177 | 149 to 184 |
| The same, if every row is converted | | 365 to 405, once |
| One tick over the running jobs | 0.48 to 0.50 | 0.49 to 0.54 |
| All statuses, encoded | 35 to 41 | 30 to 43 |
| Cancelling 1,700 queued jobs | 56 to 79 | 57 to 80 |
| Bytes of a status | 462 | 513 |

The first version loaded 15% slower. A shortcut in `Replication.stored` and in the commonest cause's words brought that within the noise. A status is
larger because it has the cause twice, as a record and in words. A client could make the words itself, and save those bytes.

## The intervals

Some eighty expressions scaled `lease_s` or `patience_s`. They are now attributes of `Timing`, from `protocol/intervals.py`, so no constructor had to
change. No value changed: 16 of 16 seeds told the same story. Left where they are: the margin for clock drift, the scrub's rest, which is stored as a
count of leases, and the trace simulator's and the lab's own steps.

## What behaves differently

- A failure whose files no store takes keeps its exit status when it is retried, so SIGILL moves the job there too.
- A pilot's end reads the same whether the agent or the coordinator notices it first.
- `towline run` takes the disk for full only if a store has said so.
