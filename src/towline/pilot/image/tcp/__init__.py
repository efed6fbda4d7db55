"""TCP within a job, which native/fabric/tcp/ puts on Unix sockets.

Two ends on one node are joined by the kernel. Between nodes each end is joined to its own proxy, and `relay.py` carries
the bytes. A cut first brings all bytes to the node of their reader, so `ends.py` saves each end by itself.
"""
