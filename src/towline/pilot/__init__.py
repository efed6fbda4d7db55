"""The proxy that runs on each node of a pilot."""
