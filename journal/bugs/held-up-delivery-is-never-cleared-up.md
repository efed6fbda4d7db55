# A destination that was away at a job's end was never cleared up

**Found by** the promise checker, in seed 9201. The checker was then relaxed, and the product left as it was.

**How it showed.** A completed job left replaced data in `.towline-delivery` for good. Its ledger also stayed open, so that other readers could not copy the folder.

**Cause.** Two steps follow a job's last delivery: its output is replaced by a slimmer one, and its destinations clear up. Each was given up after `patience_s`.

**Fix.** The job is still shown as completed after that time, but its record says `awaits_clearing`, and this leader or a later one repeats the last round until it
works or the job is removed. So late a round has two new cases. It does not make a directory again that its user has moved away, and it leaves one alone that a rerun has taken over.

**What stays.** If it is the first step that is held up, the output stays as it is. The stores then keep its files, and the destination keeps the pieces that it
names. These are the job's output, which the promises say is kept. Drafts and other pieces go.

| Option for the first step, judged by reading | Why not |
|---|---|
| Wait for it | It needs room in two stores in order to free room, so full stores would hold a finished job up for ever. |
| Replace the output after it has been shown | Fetches and later jobs would be reading a root that is being collected, and "final output is committed once" could no longer be checked by its root. |

**Tests.** `test_a_job_completes_while_its_destination_cannot_be_cleared_up_and_that_is_done_later` in `tests/coordinator/test_deliveries.py`, and `tests/store/test_delivery_later_rounds.py`.

**Cost.** One request in each lease for each such job, for as long as its destination refuses it.
