# A fenced job's link in the place of a step's folder had the proxy make a socket outside the fence

Found by a model that tried what the journal called left over from [the fix for files](proxy-follows-fenced-jobs-link.md). It was shown at unit level only, and needs nodes that meet by Unix sockets.

**Cause.** `pairs.sock` was bound by its plain path, and missing folders on the way were made.

**Fix.** It is bound through `RunPath.address`, which follows no link.

**Test.** `test_a_link_in_the_place_of_a_steps_folder_gets_no_socket_made_elsewhere` in `tests/fabric/test_pair_dialler.py`.
