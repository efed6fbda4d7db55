# On over 255 nodes, two ranks can have one process id

What is left of [ranks-share-pid-and-temp-file](ranks-share-pid-and-temp-file.md), found by the model that fixed it.

**Open.** There are 511 generations, and a restore passes over those of the last incarnation. Two nodes that share one collide if their kernels give out the same id.

Passing over only the generations of live processes was computed for 300 nodes, and not put in. It suffices for programs that start nothing. For scripts, every second move
leaves 209 free. Ranges smaller than a generation wrap just the same, sooner or later, onto a process that lives. Refusing such jobs would turn away the many
that name no file after an id.

**Test.** `tests/known_issues/test_nodes.py`.
