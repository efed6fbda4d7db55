"""The real daemons on a simulated clock, network and disk. A seed replays any run.

Real, each on an event loop of its own: coordinators, acting agents, proxies and store servers. `seams` lists what is
replaced inside them. Models: the control store, the batch queues, and the ranks with their messages, files and images.
`checker` judges from what is on the simulated disks, what users are told and what the simulated ranks do.
"""
