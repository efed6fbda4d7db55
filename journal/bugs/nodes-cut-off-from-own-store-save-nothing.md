# A site's nodes lose the way to its store server, which the coordinator still reaches, so no cut is ever tried at another site, and a notice kills the job unsaved

**Open.** `tests/known_issues/cases/nodes-cut-off-from-own-store-save-nothing/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: loss
Rank: 2
Promise: docs/promises.md: "A store is full or out of reach: copies go to another site". K34, K43 (writes go "then to other sites"). Only work that had not counted is lost.
Trigger: The store server's host loses the compute network, as when its InfiniBand port is down. The gateway reaches it, and the nodes reach the gateway, and through that two sound stores. The pilots then get 60 s of notice, for a cut of 1 MB.
Expected: The cut goes to the two other sites, as it does when that server is dead.
Got: Every cut is sent to the same store and fails, and the job is killed unsaved at the notice's end. `checkpoint` does not return either. `sites` calls each node sick, and the store sound.
Cause: The coordinator chooses `copy_to` only by its own probes of the stores, and `CutFailed.by_store` changes nothing there (coordinator/state/checkpoints.py, `failed`). `site_to_write` in pilot/node/cut.py follows that. Only cuts that the nodes take unasked, and outputs, go round the sites. `unable_to_save` in sick_nodes.py waits out what most of a site's nodes share. The known `first-server-without-way-out-stops-copies` is the opposite path, in the dealer.
Control: The server's host dies outright. The job is saved at east and north, and moves.
Fix: After a cut has failed `by_store`, leave that site out of the job's next `copy_to`.
Found by: a model testing the core
