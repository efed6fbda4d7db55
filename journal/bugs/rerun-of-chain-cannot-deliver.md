# The rerun of a chain stays paused for ever, since a later leg has replaced its delivered restart file

Found by a model testing the core under load. Two legs of an `sbatch` chain each write `restart.nc`, which `--deliver` matches. Both complete, and the user runs `towline rerun 1 2`. There is no fault, and nobody touches the destination.

**How it showed.** The first leg's rerun is `paused` with "Something that the job has not delivered is in the way", and the next leg waits for it. Its other files do replace the first try's, so the destination mixes two runs. The advised move takes away the only copy of the second job's file.

**Cause,** as the code then stood. `Judge._take_over` in `store/server/delivery/judging.py`. A rerun shares a ledger only with its own first try. The version that lies there is in the ledger of the leg that took it over, and is none of the rerun's inputs.

**Fix.** A rerun lists the jobs of its first chain, and may take over what those have delivered and nobody has edited. Its legs inherit the list, and share ledgers with the legs that they repeat. Delivering jobs that the user had chained by hand kept their inputs in a rerun, and so all ran at once. They now wait for each other (`specs_for_rerun` in `coordinator/state/legs.py`).

**Test.** `test_a_delivering_chain_is_run_again_in_order` in `tests/end_to_end/test_chains_run_again.py`, and `test_a_chains_rerun_replaces_only_what_that_chain_has_left` in `tests/store/test_delivery_seals.py`.

**Cost.** Such reruns no longer run side by side. A new leg that delivers waits for the end of the leg that it repeats.
