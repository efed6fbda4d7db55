# A pilot ends while the coordinator is away and its site's store is read-only, and its job loses its work though two other stores are well

**Open.** `tests/known_issues/cases/nodes-cannot-save-past-read-only-store/` shows it.

Kind: loss
Rank: 3
Area: Stores
Promise: `docs/sick-nodes.md`: if a pilot is about to end while the coordinator is away, its nodes save their jobs.
Trigger: The coordinator is down, the `chunks` of the site's only server have become read-only, and the pilot gets 20 s of notice.
Expected: The cut goes to another site, as it does if the store is full, hung or down.
Got: The cut fails with "Read-only file system", and the job runs again from its start.
Cause: `LastResort` turns to the next site only after a failure with `no_room`, and `answering_first` takes any server that answers and is not hung.
Repeats: 3 of 3, one of them at the release.
Control: With a sound store, the job resumes from its own cut.
Avoid: Stop a store server that cannot write.
Made by: no fix
Found by: a model testing the stores
