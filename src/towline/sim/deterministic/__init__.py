"""The real coordinator, scheduler and agents on a simulated clock, network and disk. A seed replays any run.

Real: `coordinator.state`, `scheduler` and `site.state`. Models: the control store, the stores, the batch queues, the
proxies and the programs. `checker` judges from what is on the simulated disks and what the simulated ranks may do.
"""
