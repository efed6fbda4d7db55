# A server that held nothing made a finished job run again

Found by a model testing the core. One server was down from before the submission, and the output waited for room at the second site. After
each `patience_s` the job threw its output away as out of reach, and ran again.

**Cause.** `is_whole_in_reach` asked that all of a site's servers be up, even if the site had confirmed the root without the absent one.

**Fix.** The coordinator notes when a server of each site last went. A root is in reach if it was confirmed by a try that began later, or if
a census since then has found it whole. Taking every refusal for room as the explanation of a stuck copy was rejected: an output that really
is out of reach would then never be made again.

**Test.** `test_an_output_that_waits_for_room_is_not_made_again_for_a_server_that_never_had_any_of_it` in
`tests/coordinator/test_repair_room.py`.
