# One node of a pilot hangs or loses power, and the whole pilot is given back, so the job waits for the batch queue beside sound nodes

**Open.** `tests/known_issues/cases/one-silent-node-costs-the-whole-pilot/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 2
Promise: docs/sick-nodes.md, "A pilot goes on without a node whose proxy has died, has ignored a launch, or has been silent for `patience_s`", and "The whole pilot is lost if most of its nodes fail together, if it is under notice, or if its queue ends it."
Trigger: A job of three ranks runs on a pilot of six nodes, at a site whose queue takes an hour. Soon after a checkpoint, one of its nodes falls silent. Its sites have room for other pilots.
Expected: The job restarts on the five sound nodes, at the latest when the node has been silent for `patience_s`.
Got: After one lease the history says "pilot ... fell silent". The pilot is released, and `why` says that the job "should start in about 59 min". A job that spans sites loses its pilot in the same way. With default settings that follows any power cut or hang within 90 s of a start or a stored cut, unless another job on the pilot is untouched.
Cause: scheduler/moves.py:109. `pilot.retiring |= not spared` retires the pilot whenever every job on it has a rank on a silent node, however few nodes are silent, and `release_retired` gives it back. Whether a pilot survives so depends on whether the job gives up before the agent writes the node off. Seen.
Repeats: 2 of 2, and once more with a job that spanned sites
Control: The node's processes are killed, and not stopped. The job is back on the same pilot within two seconds of the loss.
Fix: Retire a silent pilot only if most of its nodes are silent, and otherwise leave the verdict to the agent. The flag is also never cleared, so by reading a pilot whose node wakes before the release goes as "near its wall limit". Once the pilot is kept, `spanning-job-gives-shrunk-pilots-back` releases it for a spanning job, so mend both. It would also be better to offer a silent pilot's sound nodes at once, and to count them in `_has_room_without`. The history should name the node.
Found by: a model testing a run on separate machines
