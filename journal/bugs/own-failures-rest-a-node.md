# A command that failed only with more ranks set a healthy node aside

Found by a model that read `blame.py`, and shown in the simulation. A command had succeeded on one node. With twice the ranks it failed twice, as a model does with a wrong decomposition,
each time in rank 0 on the other node. That node was set aside, though the job needed both. The number of ranks is now part of what makes two runs the same program.

**Left as it is.** Runs with other inputs, and an ensemble's members, still vouch for each other, since a node that crashes members could not be found otherwise. So two that fail by themselves
in a row on one node can set it aside. The second runs once more, and its failure elsewhere clears the node.

**Test.** `tests/coordinator/test_sick_nodes.py`.
