# One end for every job

Eleven calls ended jobs, each with its own idea of "saved", and two timers deleted files that had one copy. Seven bugs came of that.

## What holds now

- `Outcomes.end` asks one question, `saves.holds_all_work`: have the ranks done anything that the newest checkpoint lacks? If so, and no
  output counts, it adds that to the reason. No caller can forget.
- A cancel, a time limit, a refusal, three strikes and a missing marker all go through `Halts`, so a stored cut gets its time to count.
- An exit of any status waits while its output is in reach.

## Files that have one copy when the wait ends

A cancel must end even if the second site never returns. The files then lie whole at the job's own site.

| Option | Why not, or why |
|---|---|
| Delete them, as before | A timer deletes the only copy. With two sites, any outage of 90 s costs a `--max-time` job all that it did in it. |
| Show them with one copy | An output that counts has two. A user would rely on it, and one disk could take it back. |
| Wait, as for an exit | `cancel` and Ctrl-C would hang for the whole outage, with no way to end the job. |
| Keep them for a new option of `fetch` | A feature, and one more thing to know at the worst moment. |
| **End with the checkpoint, keep copying, and show them once they have two** | Chosen. |

The job's record keeps its `ending`, so each new leader takes up the copy, and `remove` drops it. The outcome never changes, and the output is
still committed once. But `snapshot`, `partial` and `reason` of an ended job can now change, once, which
[stopping-keeps-the-work.md](stopping-keeps-the-work.md) had ruled out for the usual cancel. Here the reason has said beforehand that it may.
The simulation's checker allows exactly that change, and now also fails a run that lets such files go.

Seed 7 found the one mistake: a job that failed for destroyed inputs kept a cut without naming the loss, and its reason was emptied when the
cut arrived.

## What is still lost

Files that are only on a pilot's disk go with the pilot, or when the wait for a silent site ends. The reason says so.
