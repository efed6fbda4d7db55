# Changed tests of abstract sockets

`test_one_abstract_socket_on_two_nodes_fails_the_job` dropped its first socket at once, so it demanded [a failure for a free name](../bugs/closed-abstract-socket-fails-job.md). It now keeps that socket open and expects the same failure. Before that, both nodes bind and close the name in turn.

A model that did not write these changes found them as strict.
