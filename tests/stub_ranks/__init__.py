"""The real control plane on this machine, with stubs in the place of proxies and ranks.

Coordinators, etcd, gateways, stores, agents and every connection are real. A stub proxy joins its agent, renews its
leases and writes small snapshots to the real store, but starts no process.
"""
