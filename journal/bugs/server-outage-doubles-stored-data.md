# After a server's outage its site kept two copies of its chunks for good

Found by a model testing storage and the control plane. A server was down for longer than `patience_s`, so its chunks were copied to its neighbour. After its return an output of
100 MB took 200 MB.

**Cause.** A collection marks each needed chunk at every server that has it.

**Fix.** An audit in which all servers take part has the first holder in the list hash its copy, and then takes the marks off the others. Marking at only one server from the start
would trust the index alone, and two overlapping collections could each pick the other's copy. With a fixed order the first holder never gives way. A copy that anybody has used since the
collection began stays, as does one under a hold.

**Limits.** The audit itself reads the manifests, so those stay twice. Doubled data ends up on the earlier server.

**Test.** `test_an_audit_leaves_one_whole_copy_of_what_two_servers_of_a_site_have` in `tests/store/test_disk_errors.py`. I first wrote it for the simulation, whose outputs
turned out to be nothing but manifests.
