"""Messages over a site's own interconnect, through its libfabric. journal/network-carrier.md has the design."""
