"""The daemon that takes its agent's orders and hosts the launches on one node."""
