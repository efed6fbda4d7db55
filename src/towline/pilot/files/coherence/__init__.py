"""Keeps the nodes' replicas in step: one order of changes, content on demand, the token and locks."""
