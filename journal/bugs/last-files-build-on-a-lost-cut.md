# A job's last files named chunks that the store had lost

Found by a model testing the core. After one wiped disk, a later failure or cancel lost all files and stdout, and a finished job ran again, though its node had every byte.

**Cause.** Only an ordered cut could be told to write everything again. The final one built on the last cut, and the node was freed before anyone looked.

**Fix.** Before a node reports its share of the output, it asks the stores for each chunk that it only named. If one is missing or damaged, the output is written again, whole
(`pilot/node/cut.py`). That also covers a loss which the coordinator has not noticed, as of a cut that stays at its site.

Passing the coordinator's knowledge on would miss that case. Writing every output whole would store most long jobs' files twice. Both were only reasoned through.

**Cost.** One request for 4,096 such chunks at a job's end, and the servers read them once more.

**Test.** `tests/pilot/test_moves.py`, `test_the_output_does_not_build_on_a_cut_that_the_store_has_lost`.
