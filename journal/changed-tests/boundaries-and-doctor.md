# Moves at boundaries, and `doctor`

- `test_a_script_leaves_at_the_last_boundary_before_the_wall_limit` wanted the words "another leg" in the story. On a loaded machine the successor, which is requested for the last moment at which a leg fits, started just before a boundary. The job left at that boundary, 8 s before the limit and with a checkpoint of 1.8 MB, because "a pilot with more time had started". That is right too. The test now takes either reason, and also checks what it had only implied: the move's checkpoint holds under a tenth of the rank's memory. That the boundary is the last to fit is checked on a simulated clock, by `test_a_job_moves_at_the_last_boundary_that_fits`.
- `test_it_passes_a_sound_site_and_names_what_is_broken_at_another` now puts `/usr/bin` first on `PATH`: see [doctor-takes-open-mpi](../bugs/doctor-takes-open-mpi.md). Its assertions are unchanged.

A model that did not write these changes found them as strict. The size of the checkpoint shows a move at a boundary more directly than the words did.
