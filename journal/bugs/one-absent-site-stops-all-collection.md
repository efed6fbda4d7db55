# One of three sites failed just after a cut, and the others then deleted nothing for as long as it was away

Found by a model testing backups, the upgrade and the stores' upkeep. A removed job's output kept its room, so a new job could not complete. The notice named no job.

**Cause.** Every site is told to keep every live root, and a server that cannot read a manifest does not know what it names. So it swept nothing.

**Fix.** The coordinator tells a site which roots are *stranded*: they have never counted, were written only at other sites, and one of those has lacked a server for `patience_s`.
If such a root cannot be read, and all the site's servers say that they lack the missing manifests, the sweep goes past it. A copy brings manifests first, so
none has relied on a chunk there. The job's checkpoints and inputs are kept as before. The notice now names the jobs that hold a collection up.

| Option, judged by reading | Why not |
|---|---|
| Treat the root as one that is missing everywhere | That spares all older chunks, and so the removed job's. |
| Do so for roots that have counted, too | Their copies may be damaged, and a stray part here may be what the repair needs. |
| Not try to read a stranded root | If only one of its site's servers is down, the chunks that were forwarded here may be what saves it. |

**Cost.** Chunks that had been forwarded are sent again when the site is back. If it has lost its own meanwhile, a cut that had not counted is lost.
Each collection first waits for the absent site, so in the simulation they came about two minutes apart. A site that wrote a part of the root still deletes nothing.

**Test.** `test_other_sites_go_on_deleting_...` in `tests/coordinator/test_storage_upkeep.py`, for a cut and for an output.
