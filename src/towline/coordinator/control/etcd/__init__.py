"""The control store of a deployment with several coordinators. Each replica runs its own etcd member.

`process` runs etcd; `client` and `writes` talk to it. `member` decides when a member may vote. It uses the other
replicas' statuses, from `peers`, and the records that `salvage` recovers from the old disk. `term` and `store` elect
the leader and fence its writes, and `following` keeps the others ready to lead.
"""

from towline.coordinator.control.etcd.store import open_etcd

__all__ = ["open_etcd"]
