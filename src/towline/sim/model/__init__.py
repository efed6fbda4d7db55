"""The simulated world that a policy is run against: queues, links, storage, members and faults."""
