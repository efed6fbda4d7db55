"""A node's side of scripts and their steps."""
