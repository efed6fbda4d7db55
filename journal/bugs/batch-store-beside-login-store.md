# A store server in a batch job could start beside the login node's

Fixed. Found by reading, and shown by the last test in `tests/site/test_chain.py`, with a stand-in for the queue.

Before `towline up` queues a site's first job, it checks that no daemon listens on the login node. It tried only the
addresses in the edited `deployment.toml`. So an edit that set `daemons = "batch"` and also changed the addresses,
followed by `up` with no `down`, queued a second store server for the same `path`. `apply` runs `down` first, and was safe.

`up` now also tries the addresses that each running supervisor of the home was started with. Refusing whenever a
supervisor runs would turn away a home that two sites share.

A supervisor on another login node is seen only if the file system shares locks between hosts, and its ports can be reached.
