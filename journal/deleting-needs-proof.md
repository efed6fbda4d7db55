# Deleting needs proof

**Problem.** Five unrelated events each made the stores delete good data, or say that it was gone:

| Event | What the store concluded |
|---|---|
| EIO on a chunk, as Lustre gives while a server is away | The file is damaged: unlink it. |
| EIO on the index, which SQLite reports as corruption | Start a new index. The manifests were in the old one, so the next collection swept every chunk. |
| A flipped bit in the coordinator's record of a root | That root is lost for good, and the true one is garbage, at both sites. |
| A manifest of version 2 | It is invalid, so lost, so it names nothing. |
| A server missed the start of a collection | Its chunks are missing: drop the site as a holder. |

The common cause was that a chunk had two states, whole and gone. It now has a third, in doubt, which runs through every layer: a size of -1 in
a claim, `doubtful` beside `incomplete`, and the error `newer` beside `lost`. Only the first two states lead to a verdict.

## A root that nobody has

| Option | Why not |
|---|---|
| Go on collecting (as before) | Deletes the data that a damaged record stood for. |
| Stop collecting until the job is removed | One destroyed output fills every store within hours, and all other jobs stop checkpointing. |
| Stop for a fixed time | Safety would rest on somebody looking in time. |
| Put every present chunk under a hold | Right, but ten million rows for a store of 40 TB. |
| **Remember the highest row number when the root was first missed** | Chosen. It keeps the same chunks with one number. A chunk that arrives later was not here to be lost. |

That does not do for a manifest of a newer version: a newer server at the same site may still be copying its chunks. So that stops collection.

The rule also covers the race in which another site has just collected a listed root, so the second look at the list has gone.

## A file that can never be read

"Never delete on EIO" alone would leave a bad sector unrepaired for ever. So an unreadable copy counts as absent for a writer, and gives way
when a whole copy has been written. The coordinator waits `patience_s` before it asks for that, or a short outage would copy a whole site.

## The index

Python cannot see SQLite's `errno`. The proof of damage is a check that fails twice while plain reads of the whole file succeed. An error that
comes and goes could still fool that, so the old file is kept and its rows are copied out by their hashes. One zeroed page then costs a few small
chunks, where it cost all of them.

Flipping bits showed that a sound database can hold nonsense: a size that is text, a file name that is another chunk's, a schema with a
misspelt column. The worst was a term that is too high, which refuses every coordinator, or halts it as out of date. Facts now carry checksums, and
so does the agent's file, for the same reason.

## Finished jobs cost nothing

Every collection walked every root, with a request for each root to each server and a `stat` or a HEAD for each chunk. Now roots are walked 128 at a
time, only an audit looks at the disk, through one listing, and what lasting roots reach is marked once.

Remembering marks is where this could lose data, and the first version did, in three ways:

- A lasting chunk that was damaged, read through from the other site and cached again looked recent, and nothing marked it. The simulation found
  that within 40 seeds, once its checker no longer excused any deletion of a held root. A server that drops a copy now asks for a whole sweep.
- Writing a duplicate of a lasting chunk made it look recent too. That was found by reading the fix for the first.
- A whole sweep took every chunk for recent as it went, and took the lasting ones out at its end. When a broken connection made the coordinator send it
  again, the second put them back after the first had ended. One simulated seed in several thousand deleted two jobs' inputs that way.

## Quotas

The coordinator does not know which bytes two checkpoints share, and asking the stores for that would need a second kind of marking. So it
frees a step, collects, and reads the free space again. That takes a probe and a collection for each step, so it starts when the next cut would not
fit, not when that cut is due.

Holding a cut back until there is room was the first design. But the scheduler would then wait for that answer while a deadline passed. A cut that
does not fit is refused at once instead. The size is a guess, up to four times too high for a first cut, so a refusal is never final.

## A verdict that is out of date

A real ensemble with no disk fault logged "damaged or gone" three times, each within 0.2 s of a checkpoint counting. A collection had looked
at the target while the copy was under way, the copy had then counted, and the verdict struck it off. Repair made it again, so nothing was
lost. The simulation missed it, since its stores pause before they mark and answer at once. Leaving copies under way out of the list would
let collection delete their parts. Instead the coordinator ignores a verdict on a root that was found whole there after the collection
began, and audits the site again within a lease.
